# MUST MOVE: two ranks use 16 MiB of 1,200 MiB with MAP_SHARED, of which 2 MiB are in swap. The node and its spare have 300 MiB each.
# In a control run nothing is in swap.
. "$CASES/memory-limit.inc"
(($(wc -l </proc/swaps) > 1)) || skip "needs swap"
build swapped.c
limit_nodes_0_and_2 300
start -n 2 --slots 2 --ppn 2 ./program shared 600 8 "$(control && echo 0 || echo 1)"
CONTROL=0 drain 0 --to 127.0.0.12
finish
must_move done done
