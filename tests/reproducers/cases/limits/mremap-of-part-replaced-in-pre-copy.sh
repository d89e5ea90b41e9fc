# MUST MOVE: a part of a large mapping is mapped anew during a pre-copy, and mremap grows the whole.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 2 ./program
pid=$(status ranks 1 pid)
touch holds/source.flush # so that the pre-copy lasts until the change, however late that is
drain 1 --method pre-copy --bandwidth 100MB/s &
order=$!
until grep -q '^VmFlags:.* uw' /proc/$pid/smaps || ! kill -0 $order; do sleep 0.02; done 2>/dev/null
sleep 0.1
touch grow
control || await 30 test -e tried -a -e holds/source.flush.held || fail "set-up: the pre-copy did not end"
rm -f holds/source.flush.held
wait $order
DRAIN_STATUS=$?
finish
must_move "rank "{0,1}": grows"
