# Two nodes lose their routes to each other, but not to the login node. `ferry set` then lengthens the node timeout.
# Rule: both keep their ranks beyond the old timeout. In a control run it is set before the cut.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11)
start -n 2 --node-timeout 30 ./program
control && "$FERRY" set node-timeout 600 >>"$DRAINS" 2>&1
on 0 ip route add blackhole 10.9.0.11
on 1 ip route add blackhole 10.9.0.10
await 20 node_is 10.9.0.11 lost || fail "set-up: the cut does not show"
"$FERRY" set node-timeout 600 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
await 40 grep -rqs 'ends with status' "$FERRY_HOME/logs" && fail "a node has stopped its ranks"
on 0 ip route delete blackhole 10.9.0.11
on 1 ip route delete blackhole 10.9.0.10
finish
must_be_right "${BOTH[@]}"
