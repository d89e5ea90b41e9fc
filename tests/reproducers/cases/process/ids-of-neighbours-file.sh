# MUST MOVE: as ids-in-group, but one of the two ranks has made the second file before the drain.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/../process/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 1 --host 127.0.0.10:2,127.0.0.11:2)
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
def step(name):
    with open(name, "a") as f:
        s = os.fstat(f.fileno()); own = (s.st_dev, s.st_ino)
        if w.allgather(own).index(own) == w.rank: f.write("result\n")
    w.Barrier()
    if w.rank == 0: print(name, "has", len(open(name).readlines()))
if w.rank == 0: kept = open("disk/second", "w")
step("disk/first"); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
step("disk/second")
G
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_move "disk/first has 1" "disk/second has 1"
