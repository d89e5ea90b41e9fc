# MUST NOT HARM: rank 0 listens in a private temporary directory that all nodes see.
# While it is frozen, rank 1 connects, sends a line and closes. Rule: the line arrives.
need_mpi4py
cat >job.py <<'END'
import os, select, socket, tempfile, time
from mpi4py import MPI
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.05)
world = MPI.COMM_WORLD
path = world.bcast(tempfile.mkdtemp() + "/socket" if world.rank == 0 else None)
if world.rank == 0: server = socket.create_server(path, family=socket.AF_UNIX)
world.Barrier()
open("ready", "w").close()
if world.rank == 1:
    wait_for("send")
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(path)
        client.send(b"heard")
    open("sent", "w").close()
wait_for("stop")
if world.rank == 0:
    print(server.accept()[0].recv(9).decode() if select.select([server], [], [], 1)[0] else "nothing")
END
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
set_up_node() { :; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start -n 2 /usr/bin/python3 -m mpi4py job.py
touch holds/destination.commit
{ control || "$FERRY" move 0 --to 127.0.0.12 >>"$DRAINS" 2>&1; touch over; } &
order=$!
await 30 test -e holds/destination.commit.held -o -e over || fail "set-up: the move does not get on"
touch send
await 10 test -e sent || fail "set-up: rank 1 could not send"
rm -f holds/*
wait $order
finish
must_not_harm heard
