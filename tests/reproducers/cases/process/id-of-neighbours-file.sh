# MUST MOVE: two ranks of one node move together. One has written a file, and the other has its inode number.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 ./program
drain 0
finish
must_move "rank "{0,1}": same file"
