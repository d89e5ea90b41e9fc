# NO DRAIN: a detached job stops, since one node's agent was killed. Later the first node's agent is paused for 4 s.
# Rule: attach prints what the other nodes have kept, and exits 125. A control run has no pause.
. "$CASES/control.inc"
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i --log-dir "$SCRATCH/logs$i"; agents[i]=$!; done
"$FERRY" run --detach --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 \
  -n 3 sh -c 'sleep 2; echo "result $FERRY_RANK"; sleep 1000' 2>>"$ERR" || fail "set-up: the job did not start"
sleep 12
kill_families "${agents[2]}"
await 30 grep -rqs 'ends with status 125' "$SCRATCH/logs0" || fail "set-up: the job did not end"
sleep 5
control || kill -STOP "${agents[0]}"
sleep 4
kill -CONT "${agents[0]}"
sleep 12
timeout 30 "$FERRY" attach >"$OUT" 2>"$ERR"
[[ $(sort "$OUT" | xargs) == "result 0 result 1" ]] || fail "attach has printed $(wc -l <"$OUT") of 2 lines: $(complaint)"
ok
