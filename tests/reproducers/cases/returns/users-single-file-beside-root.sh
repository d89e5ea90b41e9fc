# The user has a directory that travels. Each node also has a file of the user's in a directory of root's, outside all roots. The rank first writes it after a drain.
# Rule: that result is on the node where the rank began, or ferry says where it is and does not exit 0. In a control run the rank also writes it before, which refuses the drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; install -o $OWNER /dev/null results; install -d -o $OWNER run"; done
start_job -n 1 --spares 1
rank 0 "$(control && echo ": >'$DISK/results'")"
ferry drain $N0 >>"$DRAINS" 2>&1
rank 0 "echo 'day 18' >>'$DISK/results'"
end_job
[[ $(on $N0 'cat results') == "day 18" ]] || { ((JOB_STATUS != 0)) && grep -q /results "$ERR"; } ||
  fail "the job ended with $JOB_STATUS, and the first node has no result; ferry names it $(grep -c /results "$ERR") times"
ok
