# MUST MOVE: a signal goes to a rank's old pid, and the rank moves again before its old copy ends.
# Rule: the rank gets it once. A control run moves nothing.
build warning-signal-in-move.c
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
NODES=(--local 4 --spares 2)
start -n 2 ./program
old_pid=$(status ranks 1 pid)
touch holds/source.resume
drain 1 --to local2 &
order=$!
control || await 30 test -e holds/source.resume.held || fail "set-up: the move did not reach source.resume"
kill -USR1 "$old_pid"
control || "$FERRY" drain local2 --to local3 >>"$DRAINS" 2>&1 &
is_there() { [[ $(status ranks 1 node) == local3 ]]; }
control || await 30 is_there || fail "set-up: the rank did not move on"
rm -f holds/source.resume.held
wait $order
DRAIN_STATUS=$?
finish
must_move "rank 0 got 0" "rank 1 got 1"
