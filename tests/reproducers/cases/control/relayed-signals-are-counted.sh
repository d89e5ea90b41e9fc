# Rank 1 runs in a second allocation. Slurm signals the job twice while a spare's agent stands still, which so gets one signal, and twice afterwards.
# Rule: each rank gets four signals. A control run pauses nothing.
. "$CASES/second_allocation.bash"
signal_twice() {
  for _ in 1 2; do
    scancel --signal=USR1 1 || fail "set-up: Slurm does not signal the job"
    sleep 5
  done
}
"$FERRY" move 0 --to n2 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
agent=$(node_field n0 pid)
control || kill -STOP "$agent"
sleep 14
signal_twice
kill -CONT "$agent"
sleep 10
signal_twice
finish
must_be_right "rank "{0,1}" got 4"
