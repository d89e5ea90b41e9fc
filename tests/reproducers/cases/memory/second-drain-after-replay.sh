# MUST MOVE: rank 1 uses 110 MiB, and has moved by replay, whose logs raise the kernel's marks. Then it joins rank 0, whose node has 400 MiB.
# Rule: both drains succeed with no --accept.
. "$CASES/memory-limit.inc"
build phases.c
limit_node_0 400
start -n 2 --slots 2 --ppn 1 ./program 100 0 4096 1000
drain 1 --to 127.0.0.12 --method "${METHOD:-replay}" --bandwidth 100MB/s
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move "rank "{0,1}" is done"
