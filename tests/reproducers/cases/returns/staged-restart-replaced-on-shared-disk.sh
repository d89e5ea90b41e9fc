# Root has staged a restart file on each node, at the top of a disk that the user may write. The disk is not sticky. After a drain the rank replaces that file by a rename.
# Rule: MUST NOT HARM. In a control run there is no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:$OWNER .; chmod 775 .; echo 'day 0' >restart"; done
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'cat ../restart'
control || { ferry drain $N0 >>"$DRAINS" 2>&1; DRAIN_STATUS=$?; }
try_rank 0 "echo 'day 18' >../draft; mv ../draft ../restart" || fail "the rank cannot save its state: $(grep -m1 ^mv: "$ERR")"
end_job
[[ $(on $N0 'cat restart') == "day 18" ]] || fail "the first node has $(on $N0 'grep -r . .')"
must_not_harm "day 0"
