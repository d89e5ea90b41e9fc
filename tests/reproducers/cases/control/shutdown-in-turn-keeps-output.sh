# NO DRAIN: a detached job has succeeded. Its nodes are then shut down one after another, and each passes its output on.
# Rule (attach(1)): each line is printed once, and attach exits with the job's status. A control run leaves the last node on.
. "$CASES/control.inc"
"$FERRY" run --detach --stdin none --bind-to none --local 2 -n 2 echo result 2>>"$ERR" || fail "set-up: the job did not start"
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
agents=("$(node_field local0 pid)")
control || agents+=("$(node_field local1 pid)")
for agent in "${agents[@]}"; do
  kill -TERM "$agent"
  await 60 is_over "$agent" || fail "set-up: an agent stays"
done
timeout 60 "$FERRY" attach >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result result
