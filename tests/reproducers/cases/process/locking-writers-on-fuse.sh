# MUST NOT HARM: two ranks on one node append to one file under a lock, on a FUSE mount that keeps its locks to itself. One moves while neither has the lock.
# Rule: the job ends with 0, and the lock still excludes. The move may succeed or exit 1.
need bindfs
build quiet.c
mkdir server served
touch server/log
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 bash -c 'exec 3>>served/log; flock 3; echo line >&3; flock -u 3; ./program
  if ((OMPI_COMM_WORLD_RANK == 0)); then
    flock 3; touch taken; until [ -e asked ]; do sleep 0.05; done
  else
    until [ -e taken ]; do sleep 0.05; done; flock -n 3 && echo free || echo held; touch asked
  fi'
control || "$FERRY" move 1 --to 127.0.0.11 >>"$DRAINS" 2>&1
finish
must_not_harm held
