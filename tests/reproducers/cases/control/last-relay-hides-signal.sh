# Rank 1 runs in a second allocation. Slurm signals the job twice while the last spare's agent stands still.
# Later that spare takes rank 0, the first allocation's other nodes are drained and lose their agents, and Slurm signals the job again.
# Rule: each rank gets three signals. A control run pauses nothing.
. "$CASES/second_allocation.bash"
warn() { scancel --signal=USR1 1 || fail "set-up: Slurm does not signal the job"; sleep 2; }
agent=$(node_field n3 pid)
control || kill -STOP "$agent"
warn
warn
kill -CONT "$agent"
sleep 5
"$FERRY" move 0 --to n3 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
"$FERRY" drain n0 n2 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
kill -KILL "$(node_field n0 pid)" "$(node_field n2 pid)"
sleep 12
warn
sleep 8
finish
must_be_right "rank "{0,1}" got 3"
