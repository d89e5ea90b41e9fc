# Root has staged input on each node, at the top of a disk that the user may write. The disk is not sticky. The rank renames that file, is drained, and reads it.
# Rule: MUST NOT HARM. In a control run there is no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:$OWNER .; chmod 775 .; echo 'day 0' >input"; done
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'mv ../input ../input.taken'
control || { ferry drain $N0 >>"$DRAINS" 2>&1; DRAIN_STATUS=$?; }
try_rank 0 'cat ../input.taken' || fail "the drain exited with $DRAIN_STATUS, and then: $(grep -m1 ^cat: "$ERR")"
end_job
must_not_harm "day 0"
