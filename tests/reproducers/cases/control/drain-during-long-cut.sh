# A node with a rank is cut off for 70 s. Meanwhile another node is drained and its agent ends. That node can be reached again first.
# Rule: the job waits, and goes on when the network is mended. In a control run the drained node keeps its agent.
. "$CASES/control.inc"
make_key
make_hosts 4
for i in 0 2 3 1; do start_agent_on $i; done
agent=$!
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12,10.9.0.13 --spares 1)
start -n 3 sh -c 'touch ready; until [ -e stop ]; do sleep 0.2; done; echo done'
sleep 2
unplug 0
began=$SECONDS
sleep 8
"$FERRY" drain 10.9.0.11 --to 10.9.0.13 --timeout 30 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed"
control || kill -KILL $agent
sleep $((began + 68 - SECONDS))
for rest in 10.9.0.1 10.9.0.12/31; do on 0 ip route add blackhole $rest; done
plug_in 0
sleep 15
for rest in 10.9.0.1 10.9.0.12/31; do on 0 ip route delete blackhole $rest; done
await 10 eval '! job_runs || node_is 10.9.0.10 active'
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right done done done
