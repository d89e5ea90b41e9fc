# MUST MOVE: two ranks share a node that has a temporary directory of its own. Rank 0 listens directly in that, and has a connection to itself.
# The node is drained twice. Rule: rank 1 then reaches that socket, and one that rank 0 has made between the drains.
need_mpi4py
set_up_node() { mkdir "$SCRATCH/tmp$1" && mount --bind "$SCRATCH/tmp$1" "$TMPDIR"; }
cat >job.py <<'END'
import os, socket, tempfile, time
from mpi4py import MPI
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.05)
def call(path):
    client = socket.socket(socket.AF_UNIX)
    client.connect(path)
    return client
world = MPI.COMM_WORLD
paths = [tempfile.gettempdir() + name for name in ("/first", "/second")]
if world.rank == 0:
    servers = [socket.create_server(paths[0], family=socket.AF_UNIX)]
    own = call(paths[0]), servers[0].accept()
world.Barrier()
open("ready", "w").close()
wait_for("more")
if world.rank == 0:
    servers.append(socket.create_server(paths[1], family=socket.AF_UNIX))
    open("made", "w").close()
wait_for("stop")
world.Barrier()
for index, path in enumerate(paths):
    if world.rank == 0:
        servers[index].accept()[0].send(b"heard")
        os.unlink(path)
    else:
        print(call(path).recv(9).decode())
END
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 --no-spread /usr/bin/python3 -m mpi4py job.py
drain 0
touch more
await 30 test -e made || fail "the rank has made no second socket"
drain 0
finish
must_move heard heard
