# MUST MOVE: two ranks on one node append to one file on FUSE, under a lock. Their node is drained onto an empty spare.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
need bindfs
build quiet.c
mkdir server served
touch server/log
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 bash -c 'exec 3>>served/log; flock 3; echo line >&3; flock -u 3; ./program; [ $OMPI_COMM_WORLD_RANK = 1 ] || wc -l <served/log'
drain 0
finish
must_move 2
