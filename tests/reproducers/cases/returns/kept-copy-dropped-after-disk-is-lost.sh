# A job ends while a health command has closed its first node, so the spare keeps a copy. The node gets a new, empty disk.
# The user runs `ferry recover`, and since that says that all is well, `ferry recover --drop-copies`.
# Rule: recover exits 0 only if no first node that answers lacks the files, and the only copy is never removed. In a control run the disk stays.
. "$CASES/kept.bash"
if ! control; then
  kill_nodes $N0
  unmount_disk $N0
  make_disk "$SCRATCH/disk-$N0"
  mount_disk $N0
fi
recover && first=$SAID && recover --drop-copies
on $N0 'grep -rq "day 18" .' || on $N1 'grep -rq "day 18" .' || fail "both commands exited 0, and the output is on no node; the first said: $first"
ok
