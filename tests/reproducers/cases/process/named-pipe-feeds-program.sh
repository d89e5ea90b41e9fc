# MUST MOVE: a rank's wrapper feeds the program's input through a named pipe on the node's disk, and the writer waits for room.
# Rule: two drains succeed with no option, and all that was written is read once.
build quiet.c
. "$CASES/own_disks.bash"
start -n 1 bash -ec 'mkfifo disk/pipe; seq 200000 >disk/pipe & exec 3<disk/pipe; head -c 7 <&3 >/dev/null; ./program; cksum <&3; rm disk/pipe'
drain 0
drain 0
finish
must_move "$(seq 200000 | tail -c +8 | cksum)"
