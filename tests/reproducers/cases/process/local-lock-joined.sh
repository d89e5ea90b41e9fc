# MUST NOT HARM: each of two nodes has a rank that locks that node's staged input, which it only reads. With no spare, a drain puts both on one node.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { echo input >grid; }
. "$CASES/../process/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11)
cat >p.py <<'G'
import fcntl, os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
f = os.open("disk/grid", os.O_RDONLY)
if sys.argv[1] == "held": fcntl.flock(f, fcntl.LOCK_EX)
else: fcntl.flock(f, fcntl.LOCK_EX); fcntl.flock(f, fcntl.LOCK_UN)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
try: fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB); print("locked")
except BlockingIOError: print("busy")
w.Barrier()
G
start -n 2 /usr/bin/python3 p.py ${WHEN:-held}
drain 1
finish
must_not_harm locked locked
