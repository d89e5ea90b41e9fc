# The agents and ranks of the first three nodes of a detached job are killed, and new agents start there.
# Rule: the job stops within seconds, and not at the node timeout. In a control run that happens to three other nodes.
. "$CASES/control.inc"
make_key
make_hosts 5
for i in 0 1 2 3 4; do start_agent_on $i; done
"$FERRY" run --detach --bind-to none --launcher none --key "$SCRATCH/key" --host "10.9.0.[10-14]" -n 5 sleep 1000 2>>"$ERR" ||
  fail "set-up: the job did not start"
sleep 3
if control; then nodes=(2 3 4); else nodes=(0 1 2); fi
for i in "${nodes[@]}"; do unplug "$i"; done
for i in "${nodes[@]}"; do power_off "$i"; done
sleep 10
for i in "${nodes[@]}"; do start_agent_on "$i"; done
for i in "${nodes[@]}"; do plug_in "$i"; sleep 4; done
await 80 grep -rqs 'ends with status 125' "$FERRY_HOME/logs" || fail "the job still waits 80 s after the nodes came back empty: $(node_states)"
ok
