# A detached job, whose spare has been drained, has succeeded. The node with its output is shut down, and the drained node is still on.
# Rule (attach(1)): each line is printed once, and attach exits with the job's status. In a control run both nodes are shut down.
. "$CASES/control.inc"
"$FERRY" run --detach --stdin none --bind-to none --local 2 --spares 1 -n 1 \
  sh -c 'until [ -e stop ]; do sleep 0.1; done; echo result' 2>>"$ERR" || fail "set-up: the job did not start"
"$FERRY" drain local1 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed"
agents=("$(node_field local0 pid)")
if control; then agents+=("$(node_field local1 pid)"); fi
touch stop
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
kill -TERM "${agents[@]}"
for agent in "${agents[@]}"; do await 60 is_over "$agent" || fail "set-up: an agent stays"; done
timeout 60 "$FERRY" attach >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result
