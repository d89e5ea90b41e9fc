# MUST MOVE: a signal goes to every process of the job. It reaches the source in the freeze, and the destination once the old copy has ended.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
await 10 node_is local2 spare
source=$(node_field local1 pid) spare=$(node_field local2 pid) old_pid=$(status ranks 1 pid)
touch holds/source.resume
drain 1 &
order=$!
control || await 30 test -e holds/source.resume.held || fail "set-up: the move did not reach source.resume"
kill -USR1 $(family "$source") 2>/dev/null
later=$(family "$spare")
rm -f holds/source.resume.held
control || await 30 test ! -e "/proc/$old_pid" || fail "set-up: the old copy did not end"
sleep 0.5
kill -USR1 $later 2>/dev/null
wait $order
DRAIN_STATUS=$?
finish
must_move "rank 0 got 0" "rank 1 got 1"
