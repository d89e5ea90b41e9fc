# NO DRAIN: a node's FUSE mount is replaced while the job runs.
# Rule: the rank sees the new one, as under mpirun.
need bindfs
build quiet.c
mkdir first second
echo new >second/record
stage() { mount --make-shared .; mkdir served; bindfs ../first served; }
. "$CASES/own_disks.bash"
ACCEPT_FUSE=()
start -n 1 sh -c './program; for i in $(seq 200); do [ -e disk/served/record ] || sleep 0.1; done; cat disk/served/record'
on_node 0 sh -c 'umount served && bindfs ../second served' || fail "the mount cannot be replaced"
finish
must_be_right new
