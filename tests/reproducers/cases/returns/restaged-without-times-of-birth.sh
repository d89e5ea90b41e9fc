# As restaged-after-kill, on a disk without times of birth, where the new file gets the old one's inode.
MKFS="-I 128"
. "$CASES/restaged-after-kill.sh"
