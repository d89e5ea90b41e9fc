# Nodes whose disks have a quota, which statvfs does not show. Those of btrfs need no option in the kernel.
. "$CASES/disks.bash"
need btrfs
KIND=btrfs

# set_quota NODE SIZE [SUBVOLUME]
set_quota() {
  inside "$1" sh -ec "cd '$DISK'; btrfs quota enable .; btrfs -q quota rescan -w .; btrfs qgroup limit $2 ${3:-.}" ||
    skip "needs btrfs quotas"
}
