# MUST MOVE: a signal goes to every process of the job. It reaches the destination before a rank's move, and the source after it.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
start -n 2 ./program
await 10 node_is local2 spare
source=$(node_field local1 pid)
kill -USR1 $(family "$(node_field local2 pid)") 2>/dev/null
drain 1 --method "${METHOD:-auto}"
kill -USR1 $(family "$source") 2>/dev/null
await 15 test -e signalled
finish
must_move "rank 0 got 0" "rank 1 got 1"
