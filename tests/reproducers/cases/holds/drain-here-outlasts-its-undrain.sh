# A user gives `ferry drain --here`, and opens the node again with `ferry undrain NODE`. It serves as a spare. Later its agent crashes.
# Rule (holds.md, returning-nodes.md): "`ferry undrain NODE` lifts all holds", and a lost spare returns at once. A control run opens it with `ferry undrain --here`.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
as_ordinary_user
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
at 2 drain --here || fail "set-up: $(last_words)"
if control; then at 2 undrain --here; else order undrain 10.9.0.12; fi || fail "set-up: $(last_words)"
agent=$(node_field 10.9.0.12 pid)
kill_families "$agent"
is_back() { sleep 1; [[ $(node_field 10.9.0.12 pid) != "$agent" ]] && node_is 10.9.0.12 spare; }
await 45 is_back || fail "the spare stays $(node_field 10.9.0.12 state): $(grep -rh 'rejoin:' "$FERRY_HOME/logs" | tail -1)"
finish
must_be_right "${BOTH[@]}"
