# MUST NOT HARM: with `--independent-ranks`, rank 0 listens in a private temporary directory and moves alone. Rank 1 connects later.
need_mpi4py
set_up_node() { mkdir "$SCRATCH/tmp$1" && mount --bind "$SCRATCH/tmp$1" "$TMPDIR"; }
cat >job.py <<'END'
import os, socket, tempfile, time
from mpi4py import MPI
world = MPI.COMM_WORLD
path = world.bcast(tempfile.mkdtemp() + "/socket" if world.rank == 0 else None)
if world.rank == 0: server = socket.create_server(path, family=socket.AF_UNIX)
world.Barrier()
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
if world.rank == 0:
    server.accept()[0].send(b"heard")
else:
    client = socket.socket(socket.AF_UNIX)
    client.connect(path)
    print(client.recv(9).decode())
END
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 --independent-ranks --no-spread /usr/bin/python3 -m mpi4py job.py
control || "$FERRY" move 0 --to 127.0.0.12 >>"$DRAINS" 2>&1
finish
must_not_harm heard
