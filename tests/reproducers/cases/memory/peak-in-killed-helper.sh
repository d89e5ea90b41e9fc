# MUST NOT HARM: a rank's peak includes a short-lived helper that was smaller than the rank, and was killed.
# Rule: a move to a node without room for that peak is refused by name. The job ends with 0.
# Rank 1 uses 220 MiB, and its helper 200 MiB for a moment. The node of rank 0 has 400 MiB.
. "$CASES/memory-limit.inc"
build peak-in-killed-helper.c
limit_node_0 400
start -n 2 --slots 2 --ppn 1 ./program small
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
control || grep -q 'accept peak-memory' "$DRAINS" || fail "no refusal names the peak: $(head -1 "$DRAINS")"
must_not_harm "rank "{0,1}" is done"
