# A job of root's works in /data/run. Each node has a small service with a socket in /data/service. After a drain the spare's service starts again, and makes its socket anew.
# Rule (local-files.md): MUST MOVE. The moved rank soon reaches the new socket. A control run has no drain, and the first node's service starts again.
printf '6.5\n%s\n' "$(uname -r)" | sort -CV || skip "needs Linux 6.5"
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
start_service() {
  inside $1 sh -ec 'mkdir -p /data/run /data/service; rm -f /data/service/socket'
  inside $1 /usr/bin/python3 -c '
import os, socket, sys
server = socket.socket(socket.AF_UNIX)
server.bind("/data/service/socket")
server.listen()
if os.fork() == 0:
    server.accept()[0].sendall(sys.argv[1].encode())' $2 >/dev/null 2>&1
}
ask() { try_rank 0 '/usr/bin/python3 -c "import socket; s = socket.socket(socket.AF_UNIX); s.connect(\"../service/socket\"); print(s.recv(99).decode())" 2>/dev/null'; }
for node in $N0 $N1; do start_service $node old; done
WORK=/data/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
control || must_drain $N0
ask
start_service "$(control && echo $N0 || echo $N1)" new
await 40 ask || fail "the rank does not reach the new socket"
end_job
must_move old new
