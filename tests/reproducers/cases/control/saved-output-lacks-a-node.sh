# NO DRAIN: a detached job has succeeded. One node is then killed, and the other is shut down in order.
# Rule (attach(1)): attach prints what was saved, and does not call that a success. In a control run it attaches before the shutdown.
. "$CASES/control.inc"
"$FERRY" run --detach --stdin none --bind-to none --local 2 -n 2 echo result 2>>"$ERR" || fail "set-up: the job did not start"
await 30 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
agents=("$(node_field local0 pid)" "$(node_field local1 pid)")
kill -KILL "${agents[1]}"
control || { kill -TERM "${agents[0]}"; await 60 is_over "${agents[0]}"; } || fail "set-up: an agent stays"
timeout 100 "$FERRY" attach >"$OUT" 2>"$ERR"
status=$?
[[ $status == 125 && $(<"$OUT") == result ]] || fail "attach exited $status and printed \"$(<"$OUT")\": $(tail -1 "$ERR")"
ok
