# MUST MOVE: a rank runs a static program that names no file, on a node that mounts a file server.
# Rule: the drain succeeds with no option.
need bindfs
build quiet.c
echo 'int pause(void); int main(void) { return pause(); }' | cc -static -o helper -xc - || fail "set-up: the helper does not build"
mkdir server served
set_up_node() { bindfs server served; }
start_own_nodes
start -n 1 sh -c './helper & mkdir served/made; ./program; kill $!'
drain 0
finish
must_move
