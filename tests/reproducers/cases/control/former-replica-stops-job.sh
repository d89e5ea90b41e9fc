# Two nodes are drained in turn. The first is opened again, and the second's agent ends. Afterwards the network splits for 80 s.
# Rule: the job waits, and goes on when the network is mended. In a control run the second node keeps its agent.
# While node 1 is drained, node 3 gets a copy of the root's table. It still has that old copy when it becomes a root.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 6
for i in 0 1 2 3 5 4; do start_agent_on $i; done
agent=$!
NODES=(--launcher none --key "$SCRATCH/key" --host "$(echo 10.9.0.1{0..5} | tr ' ' ,)" --spares 1)
start -n 5 ./program
"$FERRY" drain 10.9.0.11 >>"$DRAINS" 2>&1 || fail "set-up: the first drain failed"
sleep 3
"$FERRY" undrain 10.9.0.11 >>"$DRAINS" 2>&1 || fail "set-up: the undrain failed"
"$FERRY" drain 10.9.0.14 >>"$DRAINS" 2>&1 || fail "set-up: the second drain failed"
control || kill -KILL $agent
ip link add island up type bridge
for i in 3 4; do ip link set cable$i master island; done
sleep 80
for i in 3 4; do plug_in $i; done
await 10 eval '! job_runs || node_is 10.9.0.13 active'
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "rank "{0..4}" "{begins,ends}
