# A spare is cut off until it gives the job up. The job runs on.
# Rule: a healthy job logs no error. A control run cuts nothing.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i --log-dir logs; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11 --spares 1)
start -n 1 --node-timeout 5 ./program
await 30 node_is 10.9.0.11 spare || fail "set-up: the spare is not in the job"
control || { unplug 1; await 90 grep -rqs 'over on this node' logs || fail "set-up: the spare has not left"; }
grep -rh 'error:' logs >errors && fail "$(<errors)"
finish
must_be_right "rank 0 "{begins,ends}
