# MUST MOVE: two ranks of one node move together. One keeps appending to a log, and the other has its inode number. QUIET=1: it does not grow.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 ./program
for i in {1..12}; do drain 0 && ! control && "$FERRY" undrain $DRAINED; done
finish
must_move "rank "{0,1}": same file"
