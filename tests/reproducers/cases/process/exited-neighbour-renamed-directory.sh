# MUST NOT HARM: a rank renames a directory that was staged before the job, and exits. Its neighbour looks for it after a drain.
echo '#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' >model.c
mpicc.openmpi -o model model.c
stage() { mkdir staged; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
LAUNCH_UNDER=(env TMPDIR=$PWD/disk)
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || { cd $TMPDIR; mv staged part; exit 0; }
  touch ready
  until [ -e stop ]; do sleep 0.1; done
  cd $TMPDIR; find . -name "part*"'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
drain 0
finish
must_not_harm ./part
