# MUST MOVE: a signal goes to every process of the job when a rank runs at its destination, and its old copy has yet to end.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
await 10 node_is local2 spare
agents=$(for i in 1 2; do node_field local$i pid; done)
touch holds/{source.resume,destination.running}
drain 1 &
order=$!
for point in source.resume destination.running; do
  control || await 30 test -e holds/$point.held || fail "set-up: the move did not reach $point"
done
rm -f holds/destination.running.held
kill -USR1 $(for agent in $agents; do family "$agent"; done) 2>/dev/null
await 30 test -e signalled || fail "set-up: the rank got no signal"
rm -f holds/source.resume.held
wait $order
DRAIN_STATUS=$?
finish
must_move "rank 0 got 0" "rank 1 got 1"
