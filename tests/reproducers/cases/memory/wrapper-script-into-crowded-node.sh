# MUST MOVE: each rank is a script that runs 300 commands and then the program, which uses 110 MiB. Rank 1 joins rank 0, whose node has 400 MiB and no free slot.
# Rule: the drain succeeds with no --accept.
. "$CASES/memory-limit.inc"
build phases.c
limit_node_0_and_meter_node_1 400
start -n 2 --slots 1 sh -c 'for _ in $(seq 300); do uname >/dev/null; done; exec ./program 100 0 1 1000'
drain 1 --to 127.0.0.10 --oversubscribe
finish
must_move "rank "{0,1}" is done"
