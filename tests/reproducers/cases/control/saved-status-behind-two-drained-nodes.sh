# A detached job, of which two spares have been drained, has succeeded. The node with its output is shut down, and the drained nodes are still on.
# Rule (attach(1)): attach prints the output, and exits with the job's status. In a control run all nodes are shut down.
. "$CASES/control.inc"
"$FERRY" run --detach --stdin none --bind-to none --local 3 --spares 2 -n 1 \
  sh -c 'until [ -e stop ]; do sleep 0.1; done; echo result' 2>>"$ERR" || fail "set-up: the job did not start"
for node in local1 local2; do "$FERRY" drain $node >>"$DRAINS" 2>&1 || fail "set-up: the drain failed"; done
agents=("$(node_field local0 pid)")
if control; then agents+=("$(node_field local1 pid)" "$(node_field local2 pid)"); fi
touch stop
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
kill -TERM "${agents[@]}"
for agent in "${agents[@]}"; do await 60 is_over "$agent" || fail "set-up: an agent stays"; done
timeout -s KILL 50 "$FERRY" attach >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result
