# NO DRAIN: a detached job has succeeded, and a shutdown has saved its output. The program runs again, and that job's node loses power.
# Rule (attach(1)): attach exits with the job's status, so not with 0 and the earlier run's output. In a control run that output has been taken.
. "$CASES/control.inc"
run=("$FERRY" run --detach --stdin none --bind-to none --local 1 -n 1 sh -c)
"${run[@]}" 'echo old result' 2>>"$ERR" || fail "set-up: the job did not start"
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
agent=$(node_field local0 pid)
kill -TERM "$agent"
await 60 is_over "$agent" || fail "set-up: the agent stays"
if control; then "$FERRY" attach >/dev/null 2>&1; fi

"${run[@]}" 'touch ready; sleep 1000; echo new result' 2>>"$ERR" || fail "set-up: the second job did not start"
await 30 test -e ready || fail "set-up: the second job did not get ready"
agent=$(node_field local0 pid)
kill_families "$agent"
await 30 is_over "$agent"
timeout 60 "$FERRY" attach --job sh >"$OUT" 2>"$ERR" && fail "attach exits 0 for the lost job, and prints \"$(<"$OUT")\""
ok
