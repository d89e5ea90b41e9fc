# MUST MOVE: two ranks work in one local directory, and one is between creating a file there and noting it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 ./program
drain 0
finish
must_move "rank "{0,1}" sees 1 byte"
