# Rank 0 has exited and left a file on the disk of the first node. That node's agent gets SIGTERM, and GAP seconds later so do the others.
# Rule: SIGTERM to every agent ends the job with 143. In a control run the file is not written.
. "$CASES/control.inc"
mpicc.openmpi -o program -xc - <<<'#include <mpi.h>
int main() { MPI_Init(0, 0); return MPI_Finalize(); }'
mkdir disk
set_up_node() { mount -t tmpfs d disk; }
start_own_nodes
export FILE=disk/result
control && FILE=/dev/null
start -n 2 sh -c './program; [ $FERRY_RANK = 1 ] || { echo result >$FILE; exit; }; : >ready; exec sleep 1000'
sleep 2
pids=($(for i in 0 1 2; do status nodes $i pid; done))
kill -TERM ${pids[0]}
sleep ${GAP:-2}
kill -TERM ${pids[2]} ${pids[1]}
await 80 is_over $JOB || fail "the job still runs 80 s after SIGTERM to every agent: $(node_states)"
wait $JOB; code=$?
((code == 143)) || fail "the job ended with $code"
ok
