# Jobs a and b share two nodes, and all agents of b are stopped.
# Rule: a drain of a's spare with --timeout 3 ends long before the 30 s that b's silence can take, and keeps the node on. A control run stops nothing.
. "$CASES/control.inc"
make_key
for port in 7601 7602; do
  for host in 127.0.0.10 127.0.0.11; do
    "$FERRY" agent --listen $host:$port --key "$SCRATCH/key" &
    [[ $port == 7601 ]] || silent+=($!)
    await 10 listens $host:$port || fail "set-up: an agent did not start"
  done
done
run_job() { "$FERRY" run --job $1 --bind-to none --launcher none --key "$SCRATCH/key" --host 127.0.0.10:$2,127.0.0.11:$2 --spares 1 -n 1 sh -c ": >ready.$1; sleep 1000" >>"$OUT" 2>>"$ERR" & }
run_job a 7601
run_job b 7602
await 30 test -e ready.a -a -e ready.b || fail "set-up: $(complaint)"
"$FERRY" drain --job a 127.0.0.11 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
control || kill -STOP "${silent[@]}"
timeout 25 "$FERRY" drain --job a --timeout 3 127.0.0.11 >>"$DRAINS" 2>&1
code=$?
((code != 124)) || fail "the drain has outlasted its timeout by 22 s"
control && ((code == 0)) && ok
((code == 1)) && grep -q 'must stay on: job b' "$DRAINS" || fail "exit $code: $(tail -1 "$DRAINS")"
ok
