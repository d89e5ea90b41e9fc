# A detached job has printed 28 MB, and then fills 92% of its node's 1,000 MiB. A drain copies that output thrice, and the kernel kills the rank.
# MUST NOT HARM. A control prints nothing, and is drained with as little memory free.
# Cause: Output::pack (agent/output/output.cpp) copies the kept bytes, encodes them, and the move copies them again. Only the destination books that.
. "$CASES/../memory/memory-limit.inc"
limit_node_0 1000
control && lines=0 || lines=28000
"$FERRY" run --bind-to none "${NODES[@]}" --detach --stdin none -n 1 /usr/bin/python3 -c '
import os, sys, time
time.sleep(2)
lines = int(sys.argv[1])
for _ in range(lines): print(999 * "x")
state = b"x" * ((920 << 20) - 1000 * lines)
open("ready", "w")
while not os.path.exists("stop"): time.sleep(0.05)' $lines 2>"$ERR"
await 40 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
sleep 3
(($(oom_kills) == 0)) || fail "set-up: the job does not fit its node"
"$FERRY" drain "$(status ranks 0 node)" --timeout 40 >>"$DRAINS" 2>&1
touch stop
printed=$(timeout 40 "$FERRY" attach 2>"$ERR" | wc -l; exit "${PIPESTATUS[0]}")
JOB_STATUS=$?
(($(oom_kills) == 0)) || fail "the drain has got a process killed for memory, and the job ended with $JOB_STATUS: $(complaint)"
((JOB_STATUS == 0 && printed == lines)) || fail "ferry attach printed $printed of $lines lines, and exited with $JOB_STATUS: $(complaint)"
ok
