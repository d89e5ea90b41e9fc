# MUST MOVE: on disks without times of birth, the script links the restart file as a backup, and the moved rank then replaces it.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
export DISK=ext4 INODE_SIZE=128
. "$CASES/steps.bash"
rank 'echo "day 1" >restart'
move_on
script 'ln restart backup'
rank 'sleep 1; rm restart; echo "day 2" >restart'
must_come_home
