# MUST MOVE: a moved rank replaces its checkpoint of 600 files by another, on disks with 1,000 inodes.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
DISK_SIZE=64M,nr_inodes=1000
. "$CASES/steps.bash"
rank 'mkdir r1; for i in {1..600}; do echo 1 >r1/$i; done'
move_on
rank 'rm -r r1; mkdir r2; for i in {1..600}; do echo 2 >r2/$i; done'
must_come_home
