# MUST MOVE: the ranks have each mapped and read one input file, and the empty spare has as much memory as their node.
# The file has 300 MiB, and each of the three ranks uses 20 MiB. Both nodes have 800 MiB.
. "$CASES/memory-limit.inc"
build other-peaks.c
head -c 300M /dev/zero >input
limit_nodes_0_and_2 800
start -n 3 --slots 3 --ppn 3 ./program file 20 300
drain 0 --to 127.0.0.12
finish
must_move "rank "{0,1,2}" is done"
