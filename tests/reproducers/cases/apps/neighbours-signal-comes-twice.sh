# MUST MOVE: the two ranks of a node send each other real-time signals with kill during 20 moves.
# Rule: each that kill has confirmed arrives once.
build
start -n 4 ./program
for round in {1..10}; do
  for node in local2 local1; do control || "$FERRY" move 2,3 --to $node >>"$DRAINS" 2>&1 || DRAIN_STATUS=$?; done
done
finish
must_move "rank "{0..3}": 0 lost, 0 failed"
