# MUST NOT HARM: a rank's script ends with a static program, which writes the result in a local working directory.
# Rule: the drain does not say that the node may lose power.
mpicc.openmpi -x c -o model - <<<'#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' || fail "set-up: the case's program does not build"
. "$CASES/static_helper.bash"
. "$CASES/own_disks.bash"
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || { cd disk; exec ../helper result; }
  touch ready; until [ -e stop ]; do sleep 0.1; done'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 60 has_exited && on_node 1 test -s result || fail "set-up: rank 1 did not exit with a result"
drain 1
finish
control || grep -q 'only copy of .*disk/result' "$DRAINS" || fail "\"$(tail -1 "$DRAINS")\", but it has the only copy of disk/result"
must_not_harm
