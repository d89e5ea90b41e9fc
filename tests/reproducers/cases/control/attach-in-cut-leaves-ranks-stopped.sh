# Ctrl-Z stops the job while one node is cut off, and the launcher dies. `ferry attach` begins on that node, and the cut ends.
# Rule (ferry-attach(1)): ranks that an earlier launcher has stopped run on. In a control run the cut ends before the attach.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11)
start -n 2 ./program
sleep 2
unplug 1
kill -TSTP $JOB
sleep 2
kill -KILL $JOB
control && plug_in 1
sleep 8
on 1 "$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null &
JOB=$!
sleep 20
plug_in 1
touch stop
await 45 is_over $JOB ||
  fail "45 s after the cut the ranks' states are $(ps -C program -o state= | xargs), and status says: $("$FERRY" status | head -1)"
finish
must_be_right "${BOTH[@]}"
