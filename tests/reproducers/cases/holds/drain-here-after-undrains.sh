# A spare is drained by `ferry drain --here` and opened, once in each way. Then it is drained again, its agent is stopped, and `ferry rejoin` starts another.
# Rule (holds.md): the earlier commands lift nothing, so the node stays drained. A control run is the same.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
as_ordinary_user
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
at 2 drain --here && at 2 undrain --here && at 2 drain --here && order undrain 10.9.0.12 &&
  at 2 drain --here || fail "set-up: $(last_words)"
agent=$(node_field 10.9.0.12 pid)
kill -TERM "$agent"
await 20 is_over "$agent" || fail "set-up: the agent stays"
$SSH 10.9.0.12 "FERRY_HOME=$FERRY_HOME $FERRY rejoin 10.9.0.12" >>"$DRAINS" 2>&1 || fail "set-up: $(last_words)"
await 20 node_is 10.9.0.12 drained || fail "the node is $(node_field 10.9.0.12 state): $(last_words)"
finish
must_be_right "${BOTH[@]}"
