# MUST MOVE: the whole job gets a signal before a rank's move, and another after it, which reaches the source first. Each end also gets a fatal one alone, while the rank is at the other.
# Rule: the rank gets the two warnings, and nothing else. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
start -n 2 ./program
await 10 node_is local2 spare
source=$(node_field local1 pid) spare=$(node_field local2 pid)
kill -USR1 $(family "$source") $(family "$spare") 2>/dev/null
await 30 test -e signalled || fail "set-up: the rank got no signal"
kill -HUP "$spare"
sleep 3
drain 1
control || kill -USR2 "$source"
kill -USR1 $(family "$source") 2>/dev/null
sleep 1 # two signals that come at once count as one
kill -USR1 $(family "$spare") 2>/dev/null
finish
must_move "rank 0 got 0" "rank 1 got 2"
