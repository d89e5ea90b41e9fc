# Rank 1 writes disk/result and exits, and its node is drained. The case's `set_up_node` mounts ./disk.
need bindfs
[[ -c /dev/fuse ]] || skip "needs /dev/fuse"
echo '#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' >model.c
mpicc.openmpi -o model model.c
mkdir disk server
start_own_nodes
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || { echo 42 >disk/result; exit; }
  touch ready; until [ -e stop ]; do sleep 0.1; done'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
drain 1
finish
