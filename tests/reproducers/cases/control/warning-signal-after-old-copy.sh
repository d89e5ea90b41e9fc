# MUST MOVE: Slurm signals the job. That reaches the source in the freeze, and the destination once the old copy has ended.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/step_signals.bash"
touch holds/source.commit
drain 1 &
order=$!
control || await 30 test -e holds/source.commit.held || fail "set-up: the move did not reach source.commit"
warn_all_but n2
rm -f holds/source.commit.held
wait $order
DRAIN_STATUS=$?
warn_late_node
settle
finish
must_move "rank "{0,1}" got 1"
