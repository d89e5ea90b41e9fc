# NO DRAIN: a detached job has succeeded. All its nodes are then shut down in order, by SIGTERM, and $FERRY_HOME can be written.
# Rule (attach(1)): no output is lost, and attach exits with the job's status. A control run leaves one node on.
. "$CASES/control.inc"
"$FERRY" run --detach --stdin none --bind-to none --local 2 -n 2 echo result 2>>"$ERR" || fail "set-up: the job did not start"
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
agents=("$(node_field local1 pid)")
control || agents+=("$(node_field local0 pid)")
kill -TERM "${agents[@]}"
for agent in "${agents[@]}"; do await 30 is_over "$agent" || fail "set-up: an agent stays"; done
timeout 60 "$FERRY" attach >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result result
