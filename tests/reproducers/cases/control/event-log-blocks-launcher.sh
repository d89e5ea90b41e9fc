# The event log is a pipe whose reader has paused, and SIGTERM drains a node.
# Rule: SIGTERM to the launcher still ends the ranks. In a control run the pipe has room.
. "$CASES/control.inc"
build idle.c
mkfifo events
exec 7<>events
start -n 2 --event-log events ./program
pid=$(status ranks 1 pid) agent=$(node_field local2 pid)
control || dd if=/dev/zero of=events oflag=nonblock bs=1 count=2M 2>/dev/null
kill -TERM "$agent"
await 30 is_over "$agent" || fail "set-up: the spare was not drained"
sleep 3 # for the event to reach the launcher
kill -TERM "$JOB"
await 20 is_over "$pid" || fail "the ranks run on; the launcher waits in $(<"/proc/$JOB/wchan")"
ok
