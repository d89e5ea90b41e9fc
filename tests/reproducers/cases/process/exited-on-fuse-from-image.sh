# MUST NOT HARM: each node has a FUSE disk of its own, made from one image. A rank leaves its result in a directory there, and exits.
# Rule: the drain does not say that the node may lose power.
need bindfs
echo '#include <mpi.h>
int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }' >model.c
mpicc.openmpi -o model model.c
mkdir disk server
# The image is older than the boot.
for i in 0 1 2; do
  export E2FSPROGS_FAKE_TIME=1600000000
  truncate -s 16M image$i && mkfs.ext4 -q image$i && debugfs -w -R 'mkdir out' image$i
done
set_up_node() { mount -o loop image$1 server; bindfs server disk; }
start_own_nodes
start -n 2 sh -c './model; [ $OMPI_COMM_WORLD_RANK = 0 ] || { echo 42 >disk/out/result; exit; }
  touch ready; until [ -e stop ]; do sleep 0.1; done'
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
drain 1
finish
control || ((DRAIN_STATUS != 0)) || fail "\"$(tail -1 "$DRAINS")\", but it has the only copy of disk/out/result"
must_not_harm
