# MUST MOVE: a part of a large mapping is mapped anew during a pre-copy, and mremap grows the whole.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
start -n 2 ./program
pid=$(status ranks 1 pid)
drain 1 --method pre-copy --bandwidth 100MB/s &
order=$!
until grep -q '^VmFlags:.* uw' /proc/$pid/smaps || ! kill -0 $order; do sleep 0.02; done 2>/dev/null
sleep 0.1
touch grow
wait $order
DRAIN_STATUS=$?
finish
must_move "rank "{0,1}": grows"
