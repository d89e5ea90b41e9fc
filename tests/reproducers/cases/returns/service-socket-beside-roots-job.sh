# A job of root's works in /data/run. Each node has a service with a socket in /data/service, and input of its own in /data/input. The script writes its log in /data/logs, which the spare lacks.
# Rule (local-files.md): MUST MOVE. The moved rank finds a socket, its own input and that log. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do
  inside $node sh -ec "mkdir -p /data/run /data/service /data/input; echo $node >/data/input/mesh"
  inside $node /usr/bin/python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("/data/service/socket")'
done
on $N0 'mkdir /data/logs'
WORK=/data/run start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
on $N0 'echo begun >/data/logs/script'
control || must_drain $N0
rank 0 '(cat ../input/mesh ../logs/script; ls ../service) 2>&1 || true'
end_job
must_move $N0 begun socket
