# Job a has n0 as a node. Job b was started on n0, but its nodes are n1 and n2. In a control run b is started on the login node.
# Rule: the drain of a does not say "may lose power" of n0 until b has ended, since a shutdown would stop b.
. "$CASES/control.inc"
build idle.c
make_hosts 3; make_ssh_keys; for i in 0 1 2; do start_sshd_on $i; done
mkdir a b
(cd a; exec "$FERRY" run --job a --bind-to none --ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 -n 2 ../program) >"$SCRATCH/a.log" 2>&1 &
control && where= || where="nsenter --net=/run/netns/node0"
(cd b; exec $where "$FERRY" run --job b --bind-to none --ssh "$SSH" --host 10.9.0.11,10.9.0.12 -n 2 ../program) >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e a/ready -a -e b/ready || fail "set-up: $(complaint)"
if ! control; then
  "$FERRY" drain --job a 10.9.0.10 >>"$DRAINS" 2>&1 && fail "exit 0: $(tail -1 "$DRAINS")"
  grep -q 'must stay on: job b' "$DRAINS" || fail "the drain says: $(tail -1 "$DRAINS")"
fi
touch b/stop; finish
may_lose_power() { "$FERRY" drain --job a 10.9.0.10 >>"$DRAINS" 2>&1; }
await 30 may_lose_power || fail "after the end of b: $(tail -1 "$DRAINS")"
must_be_right "${BOTH[@]}"
