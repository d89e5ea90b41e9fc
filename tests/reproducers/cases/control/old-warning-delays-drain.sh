# MUST MOVE: the whole job gets a warning signal, which is handled. In the freeze of a later drain, which has 9 s, that signal goes to the moving rank alone.
# Rule: the drain of this small rank ends within 9 s of the commit. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
await 10 node_is local2 spare
old_pid=$(status ranks 1 pid)
kill -USR1 $(for i in 0 1 2; do family "$(node_field local$i pid)"; done) 2>/dev/null
await 30 test -e signalled || fail "set-up: the rank got no signal"
touch holds/source.commit
drain 1 --deadline 9 &
order=$!
control || await 30 test -e holds/source.commit.held || fail "set-up: the move did not reach source.commit"
kill -USR1 "$old_pid"
rm -f holds/source.commit.held
began=$SECONDS
wait $order
DRAIN_STATUS=$? took=$((SECONDS - began))
finish
((took <= 9)) || fail "the drain ended $took s after its commit"
must_move "rank 0 got 1" "rank 1 got 2"
