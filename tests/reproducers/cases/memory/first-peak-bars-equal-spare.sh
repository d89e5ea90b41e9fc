# MUST MOVE: rank 0 had a peak before the others had their state, and the empty spare has as much memory as their node.
# Rank 0 took 600 MiB at first, and each of the three ranks now uses 150 MiB. Both nodes have 800 MiB.
. "$CASES/memory-limit.inc"
build other-peaks.c
limit_nodes_0_and_2 800
start -n 3 --slots 3 --ppn 3 ./program first 150 600
drain 0 --to 127.0.0.12
finish
must_move "rank "{0,1,2}" is done"
