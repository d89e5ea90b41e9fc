# MUST NOT HARM: two ranks of one node take turns by flock on their staged input, which they only read. Rank 1 holds the lock when their node is drained.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { echo input >grid; }
. "$CASES/../process/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
cat >p.py <<'G'
import fcntl, os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
f = os.open(sys.argv[1], os.O_RDONLY)
if w.rank == 1: fcntl.flock(f, fcntl.LOCK_EX)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
if w.rank == 0:
    try: fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB); print("both have the lock")
    except BlockingIOError: print("kept out")
w.Barrier()
G
start -n 2 /usr/bin/python3 p.py ${LOCKED:-disk/grid}
drain 1
finish
must_not_harm "kept out"
