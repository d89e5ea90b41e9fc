# Rank 1 runs in a second allocation. Slurm signals the job while the last spare's agent stands still, for a minute longer than the node timeout.
# Rule: each rank gets the signal once. A control run pauses nothing.
. "$CASES/second_allocation.bash"
"$FERRY" set node-timeout 10 >>"$DRAINS" 2>&1 || fail "set-up: the timeout was not set"
agent=$(node_field n3 pid)
control || kill -STOP "$agent"
scancel --signal=USR1 1 || fail "set-up: Slurm does not signal the job"
control || sleep 72
kill -CONT "$agent"
sleep 8
finish
must_be_right "rank "{0,1}" got 1"
