# MUST MOVE: three ranks use 85% of their node's memory, so no rank's snapshot fits beside them.
# Rule: the drain succeeds, each rank has a twin that predicts its state, and the job's output is undisturbed.
. "$CASES/memory-limit.inc"
build phases.c
limit_node_0 3000
start -n 3 --slots 3 --ppn 3 ./program 835 0 1 500
drain 0 --method replay --json
finish
(($(oom_kills) == 0)) || fail "the OOM killer has run: $(complaint)"
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
predicted=$(grep -oE '"predicted_bytes": *[0-9]+' "$DRAINS" | awk -F: '$2 > 800 * 2^20' | wc -l)
control || ((predicted == 3)) || fail "$predicted twins predicted their ranks: $(<"$DRAINS")"
must_not_harm "rank "{0,1,2}" is done"
