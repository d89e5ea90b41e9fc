# MUST MOVE: of two ranks on one node, one holds a lock on a FUSE mount that keeps its locks to itself. Their node is drained, and then the other asks for it.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
need bindfs
build quiet.c
mkdir server served
touch server/lock
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 bash -c 'if ((OMPI_COMM_WORLD_RANK == 0)); then
    exec 3<served/lock; flock 3; ./program; until [ -e asked ]; do sleep 0.05; done
  else
    ./program; flock -n 3 3<served/lock && echo free || echo held; touch asked
  fi'
drain 0
finish
must_move held
