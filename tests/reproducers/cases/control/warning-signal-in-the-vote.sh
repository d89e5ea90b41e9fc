# MUST MOVE: Slurm signals all nodes of the job while a rank has a frozen copy on two of them.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/step_signals.bash"
touch holds/destination.request
drain 1 &
order=$!
control || await 30 test -e holds/destination.request.held || fail "set-up: the move did not reach destination.request"
warn_all_but n0
warn_late_node
rm -f holds/destination.request.held
wait $order
DRAIN_STATUS=$?
settle
finish
must_move "rank "{0,1}" got 1"
