# NO DRAIN: `ferry run` runs on the first node, which loses power. A rank of another node prints a line. The first node boots again. Each node has its own home.
# Rule (attach(1)): the others keep the output and the status for `ferry attach`. In a control run the first node's port stays silent.
. "$CASES/control.inc"
make_key
make_hosts 3
for i in 0 1 2; do FERRY_HOME=$SCRATCH/home$i start_agent_on $i --log-dir "$SCRATCH/logs$i"; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12)
LAUNCH_UNDER=(nsenter --net=/run/netns/node0)
export FERRY_HOME=$SCRATCH/home0
start -n 3 --node-timeout 15 sh -c 'touch ready; until [ -e speak ]; do sleep 0.1; done; echo "last words of $FERRY_RANK"; sleep 1000'
for i in 1 2; do await 20 node_is 10.9.0.1$i active || fail "set-up: node $i has not reported"; done
sleep 2
power_off 0
touch speak
await 60 grep -rqs 'ends with status 125' "$SCRATCH/logs2" || fail "set-up: the job has not stopped"
control || plug_in 0
await 25 grep -rqs 'over on this node' "$SCRATCH/logs2"
await 3 grep -rqs 'over on this node' "$SCRATCH/logs1"
FERRY_HOME=$SCRATCH/home1 on 1 timeout 40 "$FERRY" attach >"$OUT" 2>"$ERR" </dev/null
code=$?
[[ $(grep -c 'last words' "$OUT") == 2 ]] || fail "attach exited with $code, printed only \"$(<"$OUT")\", and said: $(<"$ERR")"
ok
