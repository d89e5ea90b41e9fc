# An agent has had SIGTERM, has drained its node and has left. The host is up. `ferry drain` confirms that it may lose power, and it is rebooted.
# Rule (holds.md, returning-nodes.md): a drain ends "with the node's next reboot", and the node returns as a spare. It was never off, booting or cut off. A control run has no `ferry drain`.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
agent=$(node_field 10.9.0.11 pid)
kill -TERM "$agent"
await 20 is_over "$agent" || fail "set-up: the agent stays"
control || order drain 10.9.0.11 || fail "set-up: $(last_words)"
reboot 1
is_open() { sleep 1; [[ $(node_field 10.9.0.11 state) == @(spare|active) ]]; }
await 50 is_open || fail "after its reboot the node is $(node_field 10.9.0.11 state): $(grep -E 'rejoined|being drained' "$ERR" | tail -1)"
finish
must_be_right "${BOTH[@]}"
