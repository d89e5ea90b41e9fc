# MUST NOT HARM: a rank listens in a private temporary directory of its node, and the job's script fetches the result there.
set_up_node() { mkdir "$SCRATCH/tmp$1" && mount --bind "$SCRATCH/tmp$1" "$TMPDIR"; }
cat >job.py <<'END'
import socket, tempfile
with tempfile.TemporaryDirectory() as directory:
    server = socket.create_server(directory + "/socket", family=socket.AF_UNIX)
    open("ready", "w").close()
    server.accept()[0].send(b"result")
print("done")
END
start_own_nodes
start -n 1 /usr/bin/python3 job.py
drain 0
python3 -c 'import socket, sys
client = socket.socket(socket.AF_UNIX)
client.settimeout(10)
client.connect(sys.argv[1])
sys.exit(client.recv(9) != b"result")' "$SCRATCH"/tmp0/tmp*/socket || fail "the script got no result from the rank"
finish
must_not_harm done
