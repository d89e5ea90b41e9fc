# MUST MOVE: the ranks of two nodes each lock a file of their own on FUSE, as HDF5 does. One joins the other, and moves on.
# Rule: both moves succeed, and the job ends with 0 and the undisturbed output.
need bindfs
build quiet.c
mkdir server served
touch server/lock0 server/lock1
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 1)
start -n 2 bash -c 'exec 3<served/lock$OMPI_COMM_WORLD_RANK; flock 3; ./program; echo done'
drain 1 --to 127.0.0.10
control || "$FERRY" move 1 --to 127.0.0.12 >>"$DRAINS" 2>&1 || DRAIN_STATUS=$?
finish
must_move done done
