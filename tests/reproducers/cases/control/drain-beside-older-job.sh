# Jobs a and b share a node on which b has a rank, and b's contact file has the form that an older ferry gave it.
# Rule: the drain of a does not say that the node may lose power. A control run leaves the file as it is.
. "$CASES/control.inc"
make_key
for address in 127.0.0.{10,11}:7601 127.0.0.11:7602; do
  "$FERRY" agent --listen $address --key "$SCRATCH/key" &
  await 10 listens $address || fail "set-up: an agent did not start"
done
run_job() { "$FERRY" run --job $1 --bind-to none --launcher none --key "$SCRATCH/key" "${@:2}" -n 1 sh -c ": >ready.$1; sleep 1000" >>"$OUT" 2>>"$ERR" & }
run_job a --host 127.0.0.10:7601,127.0.0.11:7601 --spares 1
run_job b --host 127.0.0.11:7602
await 30 test -e ready.a -a -e ready.b || fail "set-up: $(complaint)"
control || sed -i 's/"ticket"/"key"/' "$(grep -lE '"job": ?"b"' "$FERRY_HOME"/jobs/*.json)" || fail "set-up: b has no contact file"
"$FERRY" drain --job a 127.0.0.11 >>"$DRAINS" 2>&1 && fail "exit 0: $(tail -1 "$DRAINS")"
grep -q 'must stay on: job b' "$DRAINS" || fail "the drain says: $(tail -1 "$DRAINS")"
ok
