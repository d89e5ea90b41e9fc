# MUST MOVE: a signal goes to every process of the job. It reaches the source before a rank's move, and the destination after it.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
start -n 2 ./program
await 10 node_is local2 spare
kill -USR1 $(family "$(node_field local1 pid)") 2>/dev/null
await 30 test -e signalled || fail "set-up: the rank got no signal"
drain 1
kill -USR1 $(family "$(node_field local2 pid)") 2>/dev/null
finish
must_move "rank 0 got 0" "rank 1 got 1"
