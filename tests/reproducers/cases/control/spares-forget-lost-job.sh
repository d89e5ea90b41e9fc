# NO DRAIN: a detached job has one node with ranks and two spares. That node's agent and ranks are killed.
# Rule: the spares keep the status, so attach names the lost node. In a control run one of the others has a rank too.
. "$CASES/control.inc"
if control; then spares=1; else spares=2; fi
"$FERRY" run --detach --stdin none --bind-to none --local 3 --spares $spares -n 2 sleep 1000 2>>"$ERR" ||
  fail "set-up: the job did not start"
sleep 12
kill_families "$(node_field local0 pid)"
await 30 grep -rqs 'ends with status 125' "$FERRY_HOME/logs" || fail "set-up: the job did not end"
sleep 10
timeout 30 "$FERRY" attach >"$OUT" 2>"$ERR"
grep -q 'local0 was lost' "$ERR" || fail "attach has said \"$(<"$ERR")\""
ok
