# MUST MOVE: a rank keeps giving the file that it has just written its final name, on its node's own disk.
# Rule: each drain succeeds, and the job ends with 0 and the undisturbed output.
build
mkdir disk
set_up_node() { mount -t tmpfs disk disk; }
start_own_nodes
start -n 2 --no-spread ./program
for _ in 1 2 3; do
  control && break
  drain 1 || break
  "$FERRY" undrain "$DRAINED" >/dev/null
done
finish
must_move
