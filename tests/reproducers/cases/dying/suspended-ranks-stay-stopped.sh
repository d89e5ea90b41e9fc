# MUST MOVE: Ctrl-Z holds a job whose ranks have a shell around them, and it is drained twice.
# Rule: all processes of the rank are stopped after each drain, and the job ends right once it is continued.
build saver.c
start -n 2 sh -c './program; true'
is_stopped() { [[ $(ps -o state= -p "$1" -p "$(ps -o ppid= -p "$1" | tr -d ' ')" | tr -d '\n') == TT ]]; }
kill -TSTP $JOB
await 30 is_stopped "$(status ranks 1 pid)" || fail "set-up: the job is not stopped"
for method in auto stop-and-copy; do
  drain 1 --method $method
  await 30 is_stopped "$(status ranks 1 pid)" || fail "the rank runs after a drain that exited with $DRAIN_STATUS"
  control || "$FERRY" undrain "$DRAINED" >/dev/null
done
kill -CONT $JOB
finish
must_move "0 signals" "0 signals"
