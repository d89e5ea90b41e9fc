# MUST MOVE: a moved rank removes its older restart file, gives the newer one that name, and writes a third. Two fit on a disk.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
DISK_SIZE=64M
. "$CASES/steps.bash"
rank 'yes 1 | head -c 25M >restart.old; yes 2 | head -c 25M >restart'
move_on
rank 'rm restart.old; mv restart restart.old; yes 3 | head -c 25M >restart'
must_come_home
