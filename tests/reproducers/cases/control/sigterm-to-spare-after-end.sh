# A detached job has succeeded. The spare's agent gets SIGTERM, and exits. Rule: `ferry attach` then finds the job. A control run sends no signal.
. "$CASES/control.inc"
set_up_node() { :; }
start_own_nodes
"$FERRY" run --bind-to none "${NODES[@]}" --detach --stdin none -n 2 --node-timeout 5 echo result 2>/dev/null
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
pid=$(status nodes 2 pid)
control || { kill -TERM $pid; await 30 is_over $pid; }
"$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null
JOB_STATUS=$?
((JOB_STATUS == 0)) || fail "$(complaint)"
must_be_right result result
