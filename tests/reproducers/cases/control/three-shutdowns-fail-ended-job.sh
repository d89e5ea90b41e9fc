# NO DRAIN: a detached job has succeeded, and only its last rank has printed. The first three nodes are shut down together, by SIGTERM.
# Rule: attach prints that line, and exits 0. A control run shuts three other nodes down.
. "$CASES/control.inc"
"$FERRY" run --detach --stdin none --bind-to none --local 6 -n 6 \
  sh -c 'until [ -e stop ]; do sleep 0.1; done; [ $FERRY_RANK != 5 ] || echo result' 2>>"$ERR" || fail "set-up: the job did not start"
if control; then leaving=(2 3 4); else leaving=(0 1 2); fi
for i in "${leaving[@]}"; do agents+=("$(node_field "local$i" pid)"); done
touch stop
await 20 grep -rqs 'ends with status 0' "$FERRY_HOME/logs" || fail "set-up: the job did not end"
sleep 3
kill -TERM "${agents[@]}"
for agent in "${agents[@]}"; do await 30 is_over "$agent" || fail "set-up: an agent stays"; done
timeout 60 "$FERRY" attach >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right result
