# A disk that the user may write has a file of root's, a directory that cannot be listed and another user's tree. The job uses none of them, and only the first node has them.
# Rule (local-files.md): MUST MOVE, and they do not travel.
AS_USER=1
. "$CASES/site.bash"
make_site 2
inside $N0 sh -ec "cd '$DISK'; echo old >image; mkdir -m 711 jobs; mkdir -p other/data; echo old >other/data/file; chown -R 1001 other"
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:$OWNER .; chmod 775 ."; done
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
rank 0 'ls ..'
end_job
must_not_harm run
