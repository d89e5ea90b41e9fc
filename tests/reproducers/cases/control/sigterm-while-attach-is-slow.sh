# A detached job has succeeded. The user reads its output with `ferry attach | less`. One node's agent gets SIGTERM.
# Rule: no output is lost. A control run sends no signal.
. "$CASES/control.inc"
set_up_node() { :; }
start_own_nodes
"$FERRY" run --bind-to none "${NODES[@]}" --detach --stdin none -n 2 --node-timeout 8 seq 500000 2>/dev/null
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
pid=$(status nodes 1 pid)
mkfifo pipe
"$FERRY" attach >pipe 2>>"$ERR" </dev/null &
attach=$!
exec 8<pipe
read -r first <&8
if control; then sleep 10; else kill -TERM $pid; await 30 is_over $pid; fi
lines=$((1 + $(wc -l <&8)))
wait $attach && ((lines == 1000000)) || fail "$lines of 1000000 lines: $(complaint)"
ok
