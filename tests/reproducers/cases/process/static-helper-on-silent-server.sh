# MUST NOT HARM: a static helper from PATH has written a file, and that file's server does not answer during the drain.
# Rule: the rank moves, and the drain exits 1 and names the helper. Once the server answers, another drain succeeds.
build quiet.c
. "$CASES/static_helper.bash"
. "$CASES/silent_server.bash"
mkdir tools && mv helper tools
start -n 2 bash -ec 'env PATH=$PWD/tools helper shared/closed.$OMPI_COMM_WORLD_RANK; exec ./program'
drain_while_silent
if ! control; then
  grep -q 'moved from' "$DRAINS" || fail "the rank has stayed: $(drain_complaint)"
  grep -q 'tools/helper.*--accept unsynced-mounts' "$DRAINS" || fail "the drain says: $(drain_complaint)"
  "$FERRY" drain "$DRAINED" >>"$DRAINS" 2>&1 || fail "the second drain says: $(tail -1 "$DRAINS")"
fi
finish
must_not_harm
