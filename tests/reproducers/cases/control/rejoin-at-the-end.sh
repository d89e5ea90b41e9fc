# A node's new agent accepts a running job, which ends before that agent has found another node.
# Rule: the next job starts on all nodes. In a control run the agent starts only after the end.
. "$CASES/control.inc"
need nft
build idle.c
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i; done
spare=$!
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11 --spares 1)
start -n 1 ./program
await 30 node_is 10.9.0.11 spare || fail "set-up: the spare is not in the job"
kill -KILL $spare
wait $spare
# The new agent hears the offer and answers it, but its own calls are lost.
on 1 nft 'add table ip hold; add chain ip hold out { type filter hook output priority 0; }; add rule ip hold out tcp flags syn / syn,ack drop'
control || {
  start_agent_on 1 --log-dir logs
  await 40 grep -rqs rejoining logs || fail "set-up: the new agent was not offered the job"
}
finish
check_job "rank 0 "{begins,ends}
on 1 nft flush ruleset
control && start_agent_on 1
"$FERRY" run --bind-to none "${NODES[@]}" -n 1 ./program >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "rank 0 "{begins,ends}
