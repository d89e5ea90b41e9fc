# MUST NOT HARM: a rank near its memory limit has asked for the status of 5,000 files, in a local directory of 100,000.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
. "$CASES/memory-limit.inc"
mkdir -p input/{0..99}
for directory in input/*; do (cd "$directory" && touch {1..1000}); done
limit_node_0 200
start -n 1 /usr/bin/python3 -c '
import os, time
for n in range(5000): os.stat(f"input/{n // 1000}/{n % 1000 + 1}")
state = b"x" * (150 << 20)
open("ready", "w")
while not os.path.exists("stop"): time.sleep(0.05)
print("done")'
drain 0
finish
((JOB_STATUS == 0 || $(oom_kills) == 0)) || fail "the OOM killer ended the job: $(complaint)"
must_not_harm done
