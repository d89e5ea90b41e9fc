# MUST NOT HARM: a rank has run four brief static helpers at once, each from a shell of its own. Each took 100 MiB.
# The node of rank 0 has 300 MiB. Rule: the move there is refused by name, and the job ends with 0.
. "$CASES/memory-limit.inc"
cc -static -o take "$CASES/take.c"
limit_node_0_and_meter_node_1 300
start -n 2 --slots 2 --ppn 1 bash -c '
  [ $FERRY_RANK = 0 ] || { for _ in 1 2 3 4; do sh -c "./take 100 200; :" & done 2>/dev/null; wait; : >ready; }
  until [ -e stop ]; do sleep 0.1; done; echo done'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
control || grep -q 'accept peak-memory' "$DRAINS" || fail "no refusal names the peak: $(head -1 "$DRAINS")"
must_not_harm done done
