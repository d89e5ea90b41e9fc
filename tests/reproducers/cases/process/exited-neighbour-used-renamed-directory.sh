# MUST NOT HARM: a rank renames a staged directory, removes the input in it, and exits. Its neighbour looks for it after a drain.
mpicc.openmpi -o model -xc - <<<'#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }'
stage() { mkdir staged; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
LAUNCH_UNDER=(env TMPDIR=$PWD/disk)
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || { cd $TMPDIR; mv staged part; '"${THEN:-echo 1 >part/work; rm part/work}"'; exit 0; }
  touch ready
  until [ -e stop ]; do sleep 0.1; done
  cd $TMPDIR; find . -name "part*"'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
drain 0
finish
must_not_harm ./part
