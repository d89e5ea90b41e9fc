# NO DRAIN: a node with a standing agent is cut off, so the attached job ends with 125. The other nodes' agents are restarted. The node comes back.
# Rule: 40 s later the next job can use it. In a control run the first job is stopped with no cut.
. "$CASES/control.inc"
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i; agents[i]=$!; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12)
start --node-timeout 5 -n 3 sh -c 'touch ready; while sleep 0.5; do echo step; done'
sleep 1
if control; then "$FERRY" stop; else unplug 2; fi
wait "$JOB"
sleep 3
for i in 0 1; do kill "${agents[i]}"; wait "${agents[i]}"; start_agent_on $i; done
plug_in 2
sleep 40
timeout 30 "$FERRY" run --bind-to none "${NODES[@]}" -n 3 echo result >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result result result
