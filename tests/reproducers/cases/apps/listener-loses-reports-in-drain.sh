# MUST NOT HARM: rank 0 listens in a private temporary directory that all nodes see. Rank 1, on its node, sends it numbers,
# each by a connection of its own. Their node is drained ten times. Rule: all numbers arrive.
need_mpi4py
cat >job.py <<'END'
import os, socket, tempfile, time
from mpi4py import MPI
world = MPI.COMM_WORLD
path = world.bcast(tempfile.mkdtemp() + "/socket" if world.rank == 0 else None)
if world.rank == 0: server = socket.create_server(path, family=socket.AF_UNIX, backlog=4096)
world.Barrier()
open("ready", "w").close()
def send(text):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(path)
        client.send(text)
count = 0
if world.rank == 0:
    while server.accept()[0].recv(99) != b"end": count -= 1
else:
    while not os.path.exists("stop"):
        send(b"%d" % count)
        count += 1
        time.sleep(0.002)
    send(b"end")
lost = world.reduce(count)
if world.rank == 0: print(lost, "lost")
END
set_up_node() { :; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 /usr/bin/python3 -m mpi4py job.py
for _ in {1..10}; do
  drain 0
  control || "$FERRY" undrain "$DRAINED" >/dev/null
done
finish
must_not_harm "0 lost"
