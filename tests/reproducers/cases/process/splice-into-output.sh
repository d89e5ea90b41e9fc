# MUST MOVE: a child of the rank waits in splice, from a socket into the rank's standard error, before the agent has read its last line.
build
start -n 2 ./program
agent=$(status nodes 1 pid)
control || kill -STOP "$agent"
touch go
control || await 60 sh -c 'grep -qs "^275 " /proc/[0-9]*/syscall' || fail "set-up: no process waits in splice"
kill -CONT "$agent"
control || timeout 30 "$FERRY" drain local1 >"$DRAINS" 2>&1 || fail "the drain exited with $?, and the agent waits in $(<"/proc/$agent/wchan")"
finish
must_move
