# MUST MOVE: a rank listens in a private temporary directory, and has a connection to itself there.
# One move is cancelled once the new process is built, and two succeed. Rule: both work on, and the directory has only the socket.
cat >job.py <<'END'
import os, socket, tempfile, time
with tempfile.TemporaryDirectory() as directory:
    server = socket.create_server(directory + "/socket", family=socket.AF_UNIX)
    def connect():
        client = socket.socket(socket.AF_UNIX)
        client.connect(server.getsockname())
        return client, server.accept()[0]
    first = connect()
    open("ready", "w").close()
    while not os.path.exists("stop"): time.sleep(0.05)
    for client, accepted in first, connect():
        client.send(b"heard")
        print(accepted.recv(9).decode(), *os.listdir(directory))
END
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
declare -F set_up_node >/dev/null && start_own_nodes
start -n 1 /usr/bin/python3 job.py
if ! control; then
  touch holds/destination.commit
  "$FERRY" move 0 --to "$(status nodes 2 name)" >>"$DRAINS" 2>&1 &
  await 30 test -e holds/destination.commit.held || fail "set-up: the move did not reach destination.commit"
  "$FERRY" cancel >/dev/null 2>&1
  rm holds/destination.commit.held
  wait $! && fail "set-up: the move was not cancelled"
fi
drain 0
drain 0
finish
must_move "heard socket" "heard socket"
