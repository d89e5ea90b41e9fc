# A rank has exited and left its result on its node's own disk. That node's agent gets SIGTERM.
# Rule: the agent does not exit while its drain fails. In a control run the result is not written, and the drain succeeds.
. "$CASES/control.inc"
build early-exit.c
mkdir disk
set_up_node() { mount -t tmpfs d disk; }
start_own_nodes
export FILE=disk/result
control && FILE=/dev/null
start -n 2 sh -c './program 1; [ $FERRY_RANK = 0 ] || echo result >$FILE'
sleep 3
pid=$(status nodes 1 pid)
kill -TERM $pid
await 20 is_over $pid && grep -q 'drain of .* failed' "$ERR" && fail "the agent has exited, though $(tail -1 "$ERR")"
finish
ok
