# Rank 1 runs in a second allocation. Slurm signals the job while the agent of the lowest node stands still for 14 s.
# Rule: each rank gets the signal once. A control run pauses nothing.
. "$CASES/second_allocation.bash"
agent=$(node_field n0 pid)
control || kill -STOP "$agent"
sleep 6
scancel --signal=USR1 1 || fail "set-up: Slurm does not signal the job"
sleep 8
kill -CONT "$agent"
sleep 10
finish
must_be_right "rank "{0,1}" got 1"
