# MUST NOT HARM: a static helper from PATH has written a file, and that file's server does not answer during the drain.
# Rule: the drain says that the node may lose power only if the server has the data.
build quiet.c
. "$CASES/static_helper.bash"
. "$CASES/silent_server.bash"
mkdir tools && mv helper tools
start -n 2 bash -ec 'env PATH=$PWD/tools helper shared/closed.$OMPI_COMM_WORLD_RANK; exec ./program'
drain_while_silent closed.1
if ! control; then
  grep -q 'moved from' "$DRAINS" || fail "the rank has stayed: $(drain_complaint)"
  "$FERRY" drain "$DRAINED" >>"$DRAINS" 2>&1 || fail "the second drain says: $(tail -1 "$DRAINS")"
fi
finish
must_not_harm
