# MUST MOVE: a signal goes to every process of the job, as from `scancel --signal`, and so to both copies of a rank that moves.
# One comes before the freeze, and one in the vote. Rule: the rank gets each once. A control run moves nothing.
. "$CASES/control.inc"
build
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
await 10 node_is local2 spare
agents=$(for i in 1 2; do node_field local$i pid; done)
signal_all() { kill -USR1 $(for agent in $agents; do family "$agent"; done) 2>/dev/null; }
reach() { control || await 30 test -e "holds/$1.held" || fail "set-up: the move did not reach $1"; }
touch holds/{source.flush,destination.request}
drain 1 &
order=$!
reach source.flush
signal_all
await 30 test -e signalled || fail "set-up: the rank got no signal"
rm -f holds/source.flush.held
reach destination.request
signal_all
rm -f holds/destination.request.held
wait $order
DRAIN_STATUS=$?
finish
must_move "rank 0 got 0" "rank 1 got 2"
