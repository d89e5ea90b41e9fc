# MUST MOVE: a rank removes a staged file and syncs the directory. After the drain its new node loses power.
# Rule: the file is not among the rank's files on that node's disk.
need mkfs.ext4
need debugfs
[[ -e /dev/loop-control ]] || skip "needs loop devices"
build quiet.c
mkdir disk staged
echo "pay once" >staged/todo
for i in 0 1 2; do truncate -s 64M disk$i.img && mkfs.ext4 -q -d staged disk$i.img || skip "cannot make a disk"; done
set_up_node() { mount -o loop,commit=60 "disk$1.img" disk; }
start_own_nodes
start -n 2 sh -c '[ $OMPI_COMM_WORLD_RANK = 0 ] || { rm disk/todo; sync disk; }; exec ./program'
drain 1
node=$(status ranks 1 node)
cp "disk${node: -1}.img" cut.img || fail "set-up: cannot copy a disk"
e2fsck -fy cut.img >/dev/null 2>&1
mkdir found && debugfs -R 'rdump / found' cut.img >/dev/null 2>&1
files=found
control || files=$(echo found/.ferry-store-*/tree)
[[ -d $files ]] || fail "the drain exited with $DRAIN_STATUS, but after a loss of power the rank's node has no copy of its files"
left=$(cat "$files/todo" 2>/dev/null)
finish
[[ -z $left ]] || fail "the drain exited with $DRAIN_STATUS, but after a loss of power the rank's node has the removed file again"
must_move
