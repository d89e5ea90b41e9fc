# MUST NOT HARM: of two ranks on one node, one holds a lock on a FUSE mount that keeps its locks to itself. The other moves, and then asks for it.
# Rule: the job ends with 0 and the undisturbed output. The move may succeed or exit 1.
need bindfs
build quiet.c
mkdir server served
touch server/lock
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
ACCEPT_FUSE=()
start -n 2 bash -c 'if ((OMPI_COMM_WORLD_RANK == 0)); then
    exec 3<served/lock; flock 3; ./program; until [ -e asked ]; do sleep 0.05; done
  else
    ./program; flock -n 3 3<served/lock && echo free || echo held; touch asked
  fi'
control || "$FERRY" move 1 --to 127.0.0.11 >>"$DRAINS" 2>&1
finish
must_not_harm held
