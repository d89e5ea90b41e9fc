# MUST MOVE: each agent alone gets SIGHUP, which it ignores: the spare's before a drain, and the drained node's after it.
# Rule: no rank was signalled, so the job goes on. A control run moves nothing.
. "$CASES/control.inc"
build idle.c
start -n 2 ./program
await 10 node_is local2 spare
source=$(node_field local1 pid)
kill -HUP "$(node_field local2 pid)"
drain 1
kill -HUP "$source"
sleep 2
finish
must_move "${BOTH[@]}"
