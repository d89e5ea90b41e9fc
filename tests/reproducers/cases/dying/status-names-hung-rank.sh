# NO DRAIN: a rank hangs in a write to its disk. Rule: status and the launcher name the rank and the file, until the disk is back.
build writer.c
. "$HERE/cases/disks/ext4_nodes.inc"
start_own_nodes
start -n 2 ./program
if ! control; then
  hang_disk 1 110
  await 80 grep -q 'rank 1 cannot move: it hangs on a disk.*disk/log' "$ERR" || fail "the launcher has not named the rank"
  [[ $(status ranks 1 obstacle) == *"hangs on a disk"* && -z $(status ranks 0 obstacle) ]] || fail "status has not named it alone"
  thaw_disk
  is_movable() { [[ $(status ranks 1 movable) == True ]]; }
  await 30 is_movable || fail "status still names it"
fi
finish
must_be_right "rank "{0,1}" is done"
