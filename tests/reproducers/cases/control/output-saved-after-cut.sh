# NO DRAIN: a node is cut off, and its rank then prints a line. The job ends with 125, the other agents go, and the node comes back.
# Rule: its agent is freed, and `ferry attach` still gives the line. In a control run the node stays cut off.
. "$CASES/control.inc"
make_key
make_hosts 2
for i in 1 0; do start_agent_on $i --log-dir "$SCRATCH/logs$i"; done
agent=$!
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11)
start --node-timeout 5 -n 2 sh -c '[ $FERRY_RANK = 0 ] || { touch ready; until [ -e speak ]; do sleep 0.1; done; echo last words; }; sleep 1000'
await 20 node_is 10.9.0.11 active || fail "set-up: the node has not reported"
sleep 2
unplug 1
touch speak
wait "$JOB"
kill $agent
wait $agent
if ! control; then
  plug_in 1
  await 90 grep -rqs 'over on this node' "$SCRATCH/logs1" || fail "the agent still serves the job"
fi
on 1 timeout 40 "$FERRY" attach >"$OUT" 2>"$ERR" </dev/null
code=$?
((code == 125)) && grep -qx 'last words' "$OUT" || fail "the line is gone; attach exited with $code: $(complaint)"
ok
