# MUST MOVE: rank 1 once ran a helper of 500 MiB. The only other node that it may use has 300 MiB, and its own is about to lose power.
# Rule: a plain drain is refused by name, and one with a deadline succeeds with no --accept.
. "$CASES/memory-limit.inc"
cc -static -o take "$CASES/take.c"
limit_node_0 300
start -n 2 --slots 1 bash -c '
  [ $FERRY_RANK = 0 ] || { ./take 500 0; : >ready; } 2>/dev/null
  until [ -e stop ]; do sleep 0.1; done; echo done'
drain 1 --to 127.0.0.10 --oversubscribe
control || grep -q 'accept peak-memory' "$DRAINS" || fail "no refusal names the peak: $(head -1 "$DRAINS")"
DRAIN_STATUS=0
drain 1 --to 127.0.0.10 --deadline 60
finish
must_move done done
