# MUST MOVE: a node's two ranks have an MPI file of a read-only directory open, and /dev/shm is `--same-everywhere`.
# Rule: they move, and still share the file's pointer.
build
mkdir input
echo abcd >input/mesh
set_up_node() { mount -t tmpfs shm /dev/shm && mount --bind -o ro input input; }
start_own_nodes
NODES[-1]=2
start -n 2 --same-everywhere /dev/shm ./program
drain 0
finish
must_move "rank 0 reads ac" "rank 1 reads bd"
