# MUST NOT HARM: rank 0 removes a staged symbolic link and exits. Rank 1, on the same node, is drained, and then looks for it.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
mpicc.openmpi -x c -o model - <<<'#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' || fail "set-up: the case's program does not build"
stage() { echo old >step7; ln -s step7 restart; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 1 --host 127.0.0.10:2,127.0.0.11:2)
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 1 ] || exec rm disk/restart
  touch ready; until [ -e stop ]; do sleep 0.1; done; cat disk/restart 2>/dev/null || echo none'
has_exited() { [[ $(status ranks 0 state) == exited ]]; }
await 60 has_exited || fail "set-up: rank 0 did not exit"
drain 1
finish
must_not_harm none
