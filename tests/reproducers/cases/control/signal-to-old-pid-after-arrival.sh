# MUST MOVE: the destination's processes have all had a signal before a rank arrives. Then that signal goes to the rank's old pid alone.
# Rule: the rank gets it. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
await 10 node_is local2 spare
spare=$(node_field local2 pid) old_pid=$(status ranks 1 pid)
reach() { control || await 30 test -e "holds/$1.held" || fail "set-up: the move did not reach $1"; }
touch holds/source.{flush,resume} holds/destination.running
drain 1 &
order=$!
reach source.flush
kill -USR1 $(family "$spare") 2>/dev/null
rm -f holds/source.flush.held
reach source.resume
reach destination.running
rm -f holds/destination.running.held
kill -USR1 "$old_pid"
rm -f holds/source.resume.held
wait $order
DRAIN_STATUS=$?
finish
must_move "rank 0 got 0" "rank 1 got 1"
