# A job of root's works in /data/run. Each node has input of its own in /data/input, and a program that answers on a socket there.
# Rule (local-files.md): MUST MOVE. The moved rank reads its own input, and the socket is that of its present node. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do
  inside $node sh -ec "mkdir -p /data/run /data/input; echo $node >/data/input/mesh"
  inside $node /usr/bin/python3 -c '
import os, socket, sys
server = socket.socket(socket.AF_UNIX)
server.bind("/data/input/socket")
server.listen()
if os.fork() == 0:
    server.accept()[0].sendall(sys.argv[1].encode())' $node >/dev/null 2>&1
done
WORK=/data/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
control || must_drain $N0
rank 0 'cat ../input/mesh; /usr/bin/python3 -c "import socket; s = socket.socket(socket.AF_UNIX); s.connect(\"../input/socket\"); print(s.recv(99).decode())"'
end_job
[[ $(on $N0 'ls -F /data/input' | xargs) == "mesh socket=" ]] || fail "the first node has other files, with status $JOB_STATUS"
must_move $N0 "$(control && echo $N0 || echo $N1)"
