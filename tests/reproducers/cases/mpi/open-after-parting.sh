# MUST MOVE: one of a node's two ranks is moved. Later both open an MPI file in a read-only directory.
# Rule: MPI_File_open returns. Each node has its own /dev/shm, as real nodes do.
build
mkdir input
echo ab >input/mesh
mount --bind -o ro input input || fail "set-up: cannot make the directory read-only"
set_up_node() { mount -t tmpfs shm /dev/shm; }
start_own_nodes
NODES[-1]=2
start --timeout 15 -n 2 ./program input/mesh
control || "$FERRY" move 1 --to 127.0.0.11 --accept local-sharing >>"$DRAINS" 2>&1 || DRAIN_STATUS=$?
finish
((JOB_STATUS != 110)) || fail "MPI_File_open hung: $(grep -m1 sharedfp "$ERR")"
must_move "rank 0 reads a" "rank 1 reads b"
