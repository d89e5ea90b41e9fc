# One command drains two drained nodes that are rebooting. One is still silent, and the other is back while the command waits for that.
# Rule (holds.md): the command exits 0, and the node that is back is drained. In a control run it is back only afterwards.
. "$CASES/../control/control.inc"
build ../control/idle.c
make_key
make_hosts 4
for i in 0 1 2 3; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host "10.9.0.1[0-3]" --spares 2)
start -n 2 ./program
"$FERRY" drain 10.9.0.12 10.9.0.13 >>"$DRAINS" 2>&1 || fail "set-up: the first drain failed"
power_off 2
kill -KILL $(ip netns pids node3)
"$FERRY" drain 10.9.0.12 10.9.0.13 >"$DRAINS" 2>&1 &
order=$!
sleep 5
control || start_agent_on 3
wait $order
DRAIN_STATUS=$?
control && start_agent_on 3
sleep 8
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS, and left $(node_states): $(drain_complaint)"
node_is 10.9.0.13 drained || fail "the drain exited with 0, but left $(node_states)"
finish
must_be_right "${BOTH[@]}"
