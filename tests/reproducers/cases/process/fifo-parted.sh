# MUST NOT HARM: two ranks of one node pass a line in every step through a named pipe that the job script has made on each node. Their node is drained between two steps.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { mkfifo pipe; }
. "$CASES/../process/own_disks.bash"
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
await 30 eval '! job_runs' || fail "drain exit $DRAIN_STATUS, and the job hangs"
finish
must_not_harm data data
