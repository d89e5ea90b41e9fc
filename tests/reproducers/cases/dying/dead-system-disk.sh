# MUST MOVE: the disk with a rank's program and library dies, and the spare has equal copies.
# Rule: the rank then also reads the pages that were not in memory.
version_on() { echo 1; }
. "$CASES/system_disks.inc"
drain 1
finish
must_move "7 1" "7 1"
