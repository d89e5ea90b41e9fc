# small_disks MIB: each node has an empty ext4 of that size at ./disk.
small_disks() {
  need mkfs.ext4
  mkdir disk
  for node in 0 1 2; do
    truncate -s "$1M" "$SCRATCH/disk$node" && mkfs.ext4 -q -m 0 -b 4096 -O ^has_journal "$SCRATCH/disk$node" || fail "set-up: no disk"
  done
  set_up_node() { mount -o loop "$SCRATCH/disk$1" disk; }
  start_own_nodes
}
