# MUST MOVE: the first node's disk has 48 KB free. A moved rank removes an old restart file, and writes a new one of the same size.
# Rule: what the group has removed counts as room.
DISK_SIZE=32M
. "$CASES/steps.bash"
rank 'yes 1 | head -c 8M >restart.1'
move_on
rank 'rm restart.1; yes 2 | head -c 8M >restart.2'
on_node 1 sh -c 'cat /dev/zero >filler; truncate -s -48K filler' 2>/dev/null
job_ends
on_node 1 rm filler
must_come_home
