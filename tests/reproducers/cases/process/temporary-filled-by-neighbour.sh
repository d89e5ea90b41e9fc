# MUST NOT HARM: as temporary-parted, but rank 1 fills the temporary file, and rank 0 reads it.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
cat >p.py <<'G'
import os, tempfile, time
from mpi4py import MPI
w = MPI.COMM_WORLD
def step():
    if w.rank == 0:
        with tempfile.NamedTemporaryFile("r", dir="disk") as f:
            w.send(f.name, 1); w.Barrier(); print(f.read() or "empty")
    else:
        name = w.recv()
        with open(name, "w") as f: f.write("data")
        w.Barrier()
step(); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
step()
G
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm data data
