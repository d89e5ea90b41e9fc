# MUST MOVE: the first node's disk is full, and the moved rank has removed far more than it has written.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
AS_USER=1 DISK=ext4 DISK_SIZE=32M
. "$CASES/steps.bash"
rank 'head -c 10M /dev/zero | tr "\0" a >scratch'
move_on
on_node 1 "${AS[@]}" bash -c 'mkdir other; cat /dev/zero >other/f; sync; for i in {1..300}; do head -c 1024 /dev/zero >>other/f; sync other/f; done' 2>/dev/null
rank 'rm scratch; echo result >result'
job_ends
on_node 1 rm -r other
must_come_home
