# NO DRAIN: a detached job has succeeded. Its nodes are shut down in turn, and the network is too slow for the first to pass all its output on.
# Rule (attach(1)): each line is printed once. In a control run the network is fast.
. "$CASES/control.inc"
ip link set lo mtu 1500
"$FERRY" run --detach --stdin none --bind-to none --local 2 --spares 1 --oversubscribe -n 100 \
  sh -c 'seq -f "$PMI_RANK %g" 30000' 2>>"$ERR" || fail "set-up: the job did not start"
await 50 eval '"$FERRY" status | grep -q finished' || fail "set-up: the job did not end"
agents=("$(node_field local0 pid)" "$(node_field local1 pid)")
control || tc qdisc add dev lo root tbf rate 16mbit burst 64k latency 50ms || skip "needs tc"
for agent in "${agents[@]}"; do
  kill -TERM "$agent"
  await 60 is_over "$agent" || fail "set-up: an agent stays"
done
timeout 60 "$FERRY" attach >printed 2>"$ERR" || fail "attach exits with $?: $(tail -1 "$ERR")"
lines=$(wc -l <printed)
((lines == 3000000)) || fail "exit 0, but with $lines lines in place of 3000000"
ok
