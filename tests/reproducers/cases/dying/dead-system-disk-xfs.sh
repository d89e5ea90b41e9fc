# MUST MOVE: as dead-system-disk, on XFS, which then fails even stat.
need mkfs.xfs
grep -qw xfs /proc/filesystems || skip "needs XFS"
mkfs.ext4() { truncate -s 300M "$2" && mkfs.xfs -q "$2"; }
. "$CASES/dead-system-disk.sh"
