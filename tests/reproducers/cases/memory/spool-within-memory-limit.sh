# MUST MOVE: a job without a launcher prints more than its node has memory left, and that node is drained.
# Rule: the rank waits and moves, nothing is killed for memory, and `ferry attach` gets all output and status 0.
. "$CASES/memory-limit.inc"
limit_node_0 200
"$FERRY" run --bind-to none "${NODES[@]}" --detach --stdin none -n 1 python3 -c '
import sys
state = b"x" * (130 << 20)
open("ready", "w")
for _ in range(100): sys.stdout.write(1000 * (999 * "x" + "\n"))' 2>"$ERR"
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
sleep 3
(($(oom_kills) == 0)) || fail "the kept output has got the job killed for memory"
drain 0 --timeout 30 || fail "the drain exited with $?: $(drain_complaint)"
bytes=$(timeout 60 "$FERRY" attach 2>"$ERR" | wc -c; exit "${PIPESTATUS[0]}")
JOB_STATUS=$?
((JOB_STATUS == 0 && bytes == 100000000)) ||
  fail "ferry attach printed $bytes of 100000000 bytes, and exited with $JOB_STATUS: $(complaint)"
ok
