# MUST MOVE: a rank of 220 MiB has run a helper that took and freed 1 MiB, 3,000 times. The destination has 400 MiB.
# Rule: the drain succeeds, since the source's control group has a peak that fits. ROUNDS=1 leaves out the trigger.
. "$CASES/memory-limit.inc"
build
limit_node_0_and_meter_node_1 400
start -n 2 --slots 2 --ppn 1 ./program ${ROUNDS:-3000}
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move "rank "{0,1}" is done"
