# MUST NOT HARM: a rank has its first peak during the pre-copy of a move, and its second move is to a node without room for that.
# Rule: that move is refused by name. The job ends with 0.
# Each rank uses 110 MiB, and rank 1 once 610 MiB. The node of rank 0 has 600 MiB.
. "$CASES/memory-limit.inc"
build
limit_node_0 600
start -n 2 --slots 2 --ppn 1 ./program
in_pre_copy() { "$FERRY" status --json | grep -qE '"phase": *"pre.?copy"'; }
if ! control; then
  "$FERRY" move 1 --to 127.0.0.12 --method pre-copy --bandwidth 10MB/s >>"$DRAINS" 2>&1 &
  order=$!
  await 30 in_pre_copy || fail "set-up: the move was never seen in its pre-copy"
  touch grow
  wait $order || fail "set-up: the first move failed"
  await 30 test -e grown || fail "set-up: the rank had no peak"
  "$FERRY" move 1 --to 127.0.0.10 >>"$DRAINS" 2>&1 && fail "the second move forgot the rank's peak"
  grep -q 'accept peak-memory' "$DRAINS" || fail "the refusal has no name: $(drain_complaint)"
fi
finish
must_not_harm "rank "{0,1}" is done"
