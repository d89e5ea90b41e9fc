# A node is cut off from all hosts. `ferry set` then lengthens the node timeout.
# Rule (limits.md): the command warns, and the node stops its rank at the old timeout. In a control run it is set before the cut, and the rank stays.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11)
start -n 2 --node-timeout 40 ./program
pid=$(status ranks 1 pid)
control && "$FERRY" set node-timeout 600 >>"$DRAINS" 2>&1
unplug 1
"$FERRY" set node-timeout 600 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
control && { await 50 is_over "$pid" && fail "the node has stopped its rank at the old timeout"; ok; }
grep -q '10.9.0.11' "$DRAINS" || fail "the command does not name the node that it has missed: $(tail -1 "$DRAINS")"
await 50 is_over "$pid" || fail "the node keeps its rank beyond the only timeout that it knows"
ok
