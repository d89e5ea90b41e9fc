# MUST MOVE: a mapping takes the place of two during the pre-copy, and is divided. Later it is one again, and mremap grows it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 1 ./program
touch holds/source.flush
drain 0 --method pre-copy &
order=$!
control || await 30 test -e holds/source.flush.held || fail "set-up: the pre-copy did not end"
touch replace
await 30 test -e replaced || fail "set-up: the rank did not replace its mappings"
rm -f holds/source.flush.held
wait $order
DRAIN_STATUS=$?
finish
must_move grows
