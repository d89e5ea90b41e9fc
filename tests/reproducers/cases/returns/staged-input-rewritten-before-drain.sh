# Root has staged an input in a directory that the user's group may write. While the job runs, root writes the next input over it. The job reads it after a drain.
# Rule (local-files.md): MUST NOT HARM. Root's files that have changed during the job travel. In a control run there is no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:$OWNER .; chmod 775 .; echo old >forcing"; on $node 'mkdir run'; done
sleep 1
start_job -n 1 --spares 1
rank 0 'echo "day 9" >log'
inside $N0 sh -ec "echo new >'$DISK/forcing'"
control || must_drain $N0
rank 0 'cat ../forcing'
end_job
check_job new
ok
