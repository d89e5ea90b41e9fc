# MUST MOVE: in each of 70,000 steps a rank makes a file with a new name in /var/tmp, and removes it again.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build quiet.c
mount -t tmpfs tmp /var/tmp
cat >steps.py <<'END'
import os
for step in range(70000):
    os.close(os.open(f"/var/tmp/step.{step}", os.O_WRONLY | os.O_CREAT, 0o644))
    os.unlink(f"/var/tmp/step.{step}")
END
"$FERRY" run --bind-to none "${NODES[@]}" -n 1 sh -c 'python3 steps.py && ./program && echo done' >"$OUT" 2>"$ERR" &
JOB=$!
await 90 ready_or_over
drain 0
finish
must_move done
