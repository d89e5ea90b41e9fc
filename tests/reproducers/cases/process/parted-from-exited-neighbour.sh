# MUST NOT HARM: two ranks of a node leave their parts in the job's TMPDIR, on the node's disk. Rank 1 ends, and rank 0's script collects them after a drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
echo '#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' >model.c
mpicc.openmpi -o model model.c
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
LAUNCH_UNDER=(env TMPDIR=$PWD/disk)
start -n 2 sh -c './model; echo "part $OMPI_COMM_WORLD_RANK" >$TMPDIR/part.$OMPI_COMM_WORLD_RANK
  [ $OMPI_COMM_WORLD_RANK = 0 ] || exit 0
  touch ready
  until [ -e stop ]; do sleep 0.1; done
  cat $TMPDIR/part.*'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
drain 0
finish
must_not_harm "part 0" "part 1"
