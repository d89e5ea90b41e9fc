# MUST MOVE: a job that changes its input runs without `--same-everywhere`. A moved rank makes each change, and then needs the room of what it has removed.
# Rule: the output and the first node's files are those of a run without ferry, and the spares keep their own input.
DISK_SIZE=20M
. "$CASES/input.bash"
stage_input
rank true
move_on
try_each_change
rank 'head -c 12M /dev/zero >out; wc -c <out; rm out'
move_on
rank 'ls case'
job_ends
! grep -q 'Read-only file system' "$SCRATCH/right.log" || fail "set-up: the plain shell could not write"
must_keep_input 0 2
must_come_home
