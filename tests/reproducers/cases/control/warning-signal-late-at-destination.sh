# MUST MOVE: Slurm signals the job. That reaches the source before a rank's move, and the destination after it.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/step_signals.bash"
warn_all_but n2
await 5 test -e signalled || fail "the rank got no signal"
drain 1
warn_late_node
settle
finish
must_move "rank 0 got 1" "rank 1 got ${TIMES:-1}"
