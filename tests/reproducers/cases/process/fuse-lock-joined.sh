# MUST NOT HARM: the ranks of two nodes each hold a lock on one file of a FUSE mount that keeps its locks within the node. With no spare, a drain joins them.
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
f = os.open("served/lock", os.O_RDONLY); fcntl.flock(f, fcntl.LOCK_EX)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("done")
G
ACCEPT_FUSE=()
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm done done
