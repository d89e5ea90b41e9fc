# Job b ran on n0 and n1, and was started on n0. Both lost power, and only n0 has come back. Job a now has a rank on n0.
# Rule: the drain of n0 exits 0, since nothing of b is left anywhere. In a control run b was started on the login node.
. "$CASES/control.inc"
build idle.c
make_hosts 3; make_ssh_keys; for i in 0 1 2; do start_sshd_on $i; done
mkdir b
control && where= || where="nsenter --net=/run/netns/node0"
(cd b; exec $where "$FERRY" run --job b --bind-to none --ssh "$SSH" --host 10.9.0.10,10.9.0.11 -n 2 ../program) >"$SCRATCH/b.log" 2>&1 &
b=$!
await 30 test -e b/ready || fail "set-up: b did not start"
kill -STOP $b $(ip netns pids node0) $(ip netns pids node1); kill -KILL $b; power_off 0; power_off 1
is_off() { power_off 0; [[ -z $(ip netns pids node0; on 0 ss -Hltn; on 0 ss -Hax) ]]; }
await 30 is_off || fail "set-up: the node stays on"
plug_in 0; start_sshd_on 0
NODES=(--job a --ssh "$SSH" --host 10.9.0.10:2,10.9.0.12:2 --spares 1)
start -n 2 ./program
"$FERRY" drain --job a 10.9.0.10 >>"$DRAINS" 2>&1; DRAIN_STATUS=$?
finish
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS: $(tail -1 "$DRAINS")"
must_move "${BOTH[@]}"
