# One command drains a node with a rank, and a drained node that is rebooting. That one is back before the first is empty.
# Rule (holds.md, storms.md): the command exits 0, and both nodes are then drained. In a control run the node is back only afterwards.
. "$CASES/../control/control.inc"
build ../control/large.c
make_key
make_hosts 4
for i in 0 1 2 3; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host "10.9.0.1[0-3]" --spares 2)
start -n 2 ./program
"$FERRY" drain 10.9.0.13 >>"$DRAINS" 2>&1 || fail "set-up: the first drain failed"
kill -KILL $(ip netns pids node3)
"$FERRY" drain 10.9.0.11 10.9.0.13 --method stop-and-copy --bandwidth 15MB/s >"$DRAINS" 2>&1 &
order=$!
await 30 copying_or_over $order
control || start_agent_on 3
wait $order
DRAIN_STATUS=$?
control && start_agent_on 3 && sleep 8
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS, and left $(node_states): $(drain_complaint)"
node_is 10.9.0.13 drained || fail "the drain exited with 0, but left $(node_states)"
finish
must_be_right "${BOTH[@]}"
