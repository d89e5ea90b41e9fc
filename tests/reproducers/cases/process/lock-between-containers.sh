# MUST MOVE: the nodes are containers with boot ids of their own, over one FUSE mount. A rank holds a lock there.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
need bindfs
build quiet.c
mkdir server served; touch server/lock0 server/lock1
bindfs server served
set_up_node() {
  cat /proc/sys/kernel/random/uuid >"id$1"; mount --bind "id$1" /proc/sys/kernel/random/boot_id
  exec "$FERRY" agent --listen "127.0.0.1$1:7600" --name "127.0.0.1$1" --key "$SCRATCH/key"
}
export FERRY SCRATCH
start_own_nodes
cp program served; cd served
start -n 2 bash -c 'exec 3<lock$OMPI_COMM_WORLD_RANK; flock 3; ./program; echo done'
drain 1
finish
must_move done done
