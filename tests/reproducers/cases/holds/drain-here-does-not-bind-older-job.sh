# A job of ferry 0.2.0 ($OLD_FERRY) has left a host, which reboots with the new release. Before the job is back, its ordinary user gives `ferry drain --here`.
# Rule (holds.md): "such a job does not return by itself". A control run gives the order with the old release.
. "$CASES/../operator/operator.bash"
[[ -x ${OLD_FERRY:-} ]] || skip "needs OLD_FERRY"
build ../control/idle.c
control && installed=$OLD_FERRY || installed=$FERRY
FERRY=$OLD_FERRY
as_ordinary_user
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
order drain 10.9.0.12 || fail "set-up: $(last_words)"
sleep 3
reboot 2
FERRY=$installed at 2 drain --here || ok
grep -q 'no job runs' "$DRAINS" || fail "set-up: the job was back already"
is_open() { sleep 1; node_is 10.9.0.12 spare; }
await 50 is_open && fail "exit 0, but the job has returned: $(node_states)"
finish
must_be_right "${BOTH[@]}"
