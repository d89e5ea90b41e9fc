# Job b was started on n0, but its nodes are n1 and n2. In a control run b is started on the login node.
# Rule: `ferry drain --here` on n0 does not exit 0, since a shutdown would stop b.
. "$CASES/control.inc"
build idle.c
make_hosts 3; make_ssh_keys; mkdir -m 1777 /run/lock; for i in 1 2; do start_sshd_on $i; done
mkdir b
control && where= || where="nsenter --net=/run/netns/node0"
(cd b; exec $where "$FERRY" run --job b --bind-to none --ssh "$SSH" --host 10.9.0.11,10.9.0.12 -n 2 ../program) >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e b/ready || fail "set-up: $(complaint)"
control || if on 0 "$FERRY" drain --here >>"$DRAINS" 2>&1; then fail "exit 0: $(tail -1 "$DRAINS")"; fi
touch b/stop; finish
must_be_right "${BOTH[@]}"
