# MUST MOVE: two ranks of one node have opened and closed an MPI-IO file on FUSE. Each spare has one slot.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
need bindfs
mkdir server served
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
MPI.File.Open(w, "served/records", MPI.MODE_RDWR | MPI.MODE_CREATE).Close()
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("done")
G
start --independent-ranks -n 2 /usr/bin/python3 p.py
drain 1
finish
must_move done done
