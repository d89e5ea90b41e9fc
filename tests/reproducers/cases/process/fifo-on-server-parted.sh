# MUST NOT HARM: as fifo-parted, but the named pipe is on a file server, where it works only within a node.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
need bindfs
mkdir server disk; mkfifo server/pipe
set_up_node() { bindfs server disk; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
def step():
    with open("disk/pipe", "r" if w.rank else "w") as f: print(f.read()) if w.rank else f.write("data")
step(); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
step()
G
start -n 2 /usr/bin/python3 p.py
drain 1
touch stop
await 10 eval '! job_runs' || fail "drain exit $DRAIN_STATUS, and the job hangs"
finish
must_not_harm data data
