# NO DRAIN: a standing agent is started again while its port is taken for one more second, as by the last threads of a killed one.
# Rule: it listens once the port is free. In a control run the port is free at once.
(umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >key)
control || {
  python3 -c 'import os, socket, time
server = socket.create_server(("127.0.0.1", 7600))
open("taken", "w").close()
while not os.path.exists("started"):
    time.sleep(0.01)
time.sleep(1)' &
  await 20 test -e taken || fail "set-up: the port was not taken"
}
"$FERRY" agent --listen 127.0.0.1:7600 --key "$PWD/key" 2>"$ERR" &
touch started
await 20 grep -q "agent listening\|cannot listen" "$ERR"
grep -q "agent listening" "$ERR" || fail "the agent did not start: $(tail -1 "$ERR")"
ok
