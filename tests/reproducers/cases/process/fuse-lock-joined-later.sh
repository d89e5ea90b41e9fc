# MUST NOT HARM: as fuse-lock-joined, but the locks are free during the drain, and are taken again afterwards.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
need bindfs
mkdir server served; touch server/lock
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11)
cat >p.py <<'G'
import fcntl, os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
f = os.open("served/lock", os.O_RDONLY); fcntl.flock(f, fcntl.LOCK_EX); fcntl.flock(f, fcntl.LOCK_UN)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
try: fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB); print("done")
except BlockingIOError: print("busy")
w.Barrier()
G
ACCEPT_FUSE=()
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm done done
