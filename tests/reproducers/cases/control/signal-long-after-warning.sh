# MUST MOVE: the whole job gets a warning signal, which is handled. In a later freeze that signal goes to the moving rank alone.
# Once the old copy has ended, the whole job is warned again. Rule: the rank gets all three. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
await 10 node_is local2 spare
agents=$(for i in 0 1 2; do node_field local$i pid; done) old_pid=$(status ranks 1 pid)
warn_job() { kill -USR1 $(for agent in $agents; do family "$agent"; done) 2>/dev/null; }
warn_job
await 30 test -e signalled || fail "set-up: the rank got no signal"
touch holds/source.commit
drain 1 --method "${METHOD:-auto}" &
order=$!
control || await 30 test -e holds/source.commit.held || fail "set-up: the move did not reach source.commit"
kill -USR1 "$old_pid"
rm -f holds/source.commit.held
control || await 30 test ! -e "/proc/$old_pid" || fail "set-up: the old copy did not end"
sleep 3 # two signals that come at once count as one
warn_job
wait $order
DRAIN_STATUS=$?
finish
must_move "rank 0 got 2" "rank 1 got 3"
