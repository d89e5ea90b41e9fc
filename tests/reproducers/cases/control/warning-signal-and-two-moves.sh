# MUST MOVE: a signal to the whole job reaches a rank on its first node. The rank moves to a spare and back, and only then does the signal reach the spare.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
start -n 2 ./program
await 10 node_is local2 spare
kill -USR1 $(family "$(node_field local0 pid)") $(family "$(node_field local1 pid)") 2>/dev/null
await 30 test -e signalled || fail "set-up: the rank got no signal"
control || for node in local2 local1; do "$FERRY" move 1 --to $node >>"$DRAINS" 2>&1; done
kill -USR1 $(family "$(node_field local2 pid)") 2>/dev/null
sleep 2
finish
must_move "rank 0 got 1" "rank 1 got 1"
