# MUST MOVE: an ordinary user's rank changes its terminal's settings, opens it a second time, and floods it through three drains.
# Rule: it keeps a terminal with those settings, no write returns short, and every byte arrives once and unchanged.
cp "$CASES/$NAME.py" program.py
chmod 755 "$SCRATCH"
mkdir -p "$FERRY_HOME"
chown -R 4321:4321 . "$TMPDIR" "$FERRY_HOME"
printf '#!/bin/sh\nexec setpriv --reuid 4321 --regid 4321 --clear-groups %s "$@"\n' "$FERRY" >"$SCRATCH/as-user"
chmod 755 "$SCRATCH/as-user"
FERRY=$SCRATCH/as-user
NODES=(--local 4 --spares 3)
start --emulate openmpi4 -n 1 /usr/bin/python3 program.py
for _ in 1 2 3; do drain 0 || control || fail "the drain exited with $?: $(drain_complaint)"; done
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
python3 -c 'import sys; sys.stdout.buffer.write(bytes(range(256)) * 400 * int(sys.argv[1]))' "$(tail -1 "$ERR")" | cmp - "$OUT" ||
  fail "the output differs from what the rank wrote"
ok
