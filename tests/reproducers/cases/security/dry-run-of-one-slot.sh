# MUST NOT HARM: --dry-run of two nodes, each with a rank, while the only spare has one slot.
# Rule: each node alone can be drained, and both cannot, with or without --to. A control run asks only the first.
build idle.c
start -n 2 --slots 1 ./program
for node in local0 local1; do
  "$FERRY" drain $node --dry-run >>"$DRAINS" 2>&1 || fail "$node alone is refused: $(drain_complaint)"
done
control || for to in "" --to=local2; do
  for _ in 1 2 3; do
    "$FERRY" drain local0 local1 --dry-run $to >dry.log 2>&1 && fail "two ranks are said to fit into one slot $to"
    [[ $(grep -c would dry.log) == 1 ]] && grep -q "no room" dry.log || fail "the dry run $to says: $(<dry.log)"
  done
done
finish
must_be_right "rank "{0,1}" "{begins,ends}
