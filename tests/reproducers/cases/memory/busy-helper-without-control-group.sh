# MUST MOVE: as peak-of-small-busy-helper, but the source has no control group of its own.
# Rule: the drain succeeds with no --accept.
. "$CASES/memory-limit.inc"
build peak-of-small-busy-helper.c
limit_node_0 400
start -n 2 --slots 2 --ppn 1 ./program 3000
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move "rank "{0,1}" is done"
