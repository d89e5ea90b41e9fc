# MUST NOT HARM: a rank leaves an empty directory on a disk without times of birth, and exits. Its neighbour looks for it after a drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1. INODE=256 leaves out the trigger.
mpicc.openmpi -o model -xc - <<<'#include <mpi.h>
  int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }'
need mkfs.ext4
[[ -e /dev/loop-control ]] || skip "needs loop devices"
for i in 0 1 2; do mkfs.ext4 -q -I "${INODE:-128}" disk$i.img 64M || skip "cannot make a disk"; done
mkdir disk
set_up_node() { mount -o loop disk$1.img disk; rmdir disk/lost+found; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
LAUNCH_UNDER=(env TMPDIR=$PWD/disk)
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || exec mkdir $TMPDIR/part
  touch ready
  until [ -e stop ]; do sleep 0.1; done
  cd $TMPDIR; find . -name part'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 30 has_exited || fail "set-up: rank 1 did not exit"
drain 0
finish
must_not_harm ./part
