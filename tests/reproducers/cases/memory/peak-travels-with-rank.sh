# MUST NOT HARM: a rank has had its peak on its first node, and its second move is to a node without room for that.
# Rule: that move is refused by name, and succeeds with --accept peak-memory. The job ends with 0.
# Each rank uses 110 MiB, and 610 MiB in its first step. The node of rank 0 has 1,400 MiB, and later 900.
. "$CASES/memory-limit.inc"
build phases.c
limit_node_0 1400
start -n 2 --slots 2 ./program 100 500 1 1000000
if ! control; then
  "$FERRY" move 1 --to 127.0.0.12 >>"$DRAINS" 2>&1 || fail "set-up: the first move failed"
  for limit in "$CGROUP"/memory.{limit_in_bytes,max}; do [[ ! -f $limit ]] || echo $((900 << 20)) >"$limit"; done
  "$FERRY" move 1 --to 127.0.0.10 >>"$DRAINS" 2>&1 && fail "the second move forgot the rank's peak"
  grep -q 'accept peak-memory' "$DRAINS" || fail "the refusal has no name: $(drain_complaint)"
  "$FERRY" move 1 --to 127.0.0.10 --accept peak-memory >>"$DRAINS" 2>&1 || fail "--accept did not help"
fi
finish
must_not_harm "rank "{0,1}" is done"
