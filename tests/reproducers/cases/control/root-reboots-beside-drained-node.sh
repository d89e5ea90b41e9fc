# A spare is drained and switched off. Later the first node loses power with its rank, and is back with a new agent after 10 s. Then the spare boots.
# Rule (outages.md): the silent spare may have the rank, so the job waits for it. It then stops with 125, and not at the node timeout.
# In a control run another node with a rank reboots.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 4
for i in 0 1 2 3; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12,10.9.0.13 --spares 1)
start -n 3 ./program
"$FERRY" drain 10.9.0.13 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed"
power_off 3
sleep 3
if control; then node=2; else node=0; fi
power_off $node
sleep 10
plug_in $node
start_agent_on $node
await 70 is_over "$JOB" && fail "the job has stopped while the spare was silent: $(tail -1 "$ERR")"
plug_in 3
await 25 is_over "$JOB" || fail "the job still waits 95 s after the node came back empty: $(node_states); $(tail -1 "$ERR")"
wait "$JOB"
(($? == 125)) || fail "the job did not end with 125: $(tail -1 "$ERR")"
ok
