# Maintenance without a reboot: `ferry drain --here`, the job's agent is stopped, `ferry undrain --here`, `ferry rejoin`.
# Rule (holds.md): the hold of `ferry drain --here` ends "with `ferry undrain --here`". In a control run the agent is not stopped.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
agent=$(node_field 10.9.0.11 pid)
at 1 drain --here || fail "set-up: $(last_words)"
control || { kill -TERM "$agent"; await 20 is_over "$agent" || fail "set-up: the agent stays"; }
at 1 undrain --here || fail "set-up: $(last_words)"
$SSH 10.9.0.11 "FERRY_HOME=$FERRY_HOME $FERRY rejoin 10.9.0.11" >>"$DRAINS" 2>&1 || fail "set-up: $(last_words)"
is_open() { [[ $(node_field 10.9.0.11 state) == @(spare|active) ]]; }
await 10 is_open || fail "after \`ferry undrain --here\`: $(last_words)"
finish
must_be_right "${BOTH[@]}"
