# MUST NOT HARM: two ranks of one node count in turns, under flock on a FUSE mount, replacing the counter by rename. Their node is drained between two phases.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
need bindfs
mkdir server served; touch server/lock; echo 0 >server/count
set_up_node() { bindfs -o attr_timeout=0,entry_timeout=0 server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
cat >p.py <<'G'
import fcntl, os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
def phase():
    for _ in range(20):
        with open("served/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with open("served/count") as f: n = int(f.read())
            time.sleep(.02)
            with open(f"served/new{w.rank}", "w") as f: print(n + 1, file=f)
            os.replace(f"served/new{w.rank}", "served/count")
    w.Barrier()
phase(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
phase()
if w.rank == 0: print(int(open("served/count").read()))
G
ACCEPT_FUSE=()
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm 80
