# MUST MOVE: each agent alone gets a signal that the ranks handle: the spare's before a drain, and the drained node's after it.
# Rule: no rank was signalled, so none gets it. A control run moves nothing.
. "$CASES/control.inc"
build warning-signal-in-move.c
start -n 2 ./program
await 10 node_is local2 spare
source=$(node_field local1 pid)
kill -USR1 "$(node_field local2 pid)"
drain 1
kill -USR1 "$source"
sleep 2
finish
must_move "rank 0 got 0" "rank 1 got 0"
