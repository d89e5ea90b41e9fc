# MUST NOT HARM: under umask 077 each rank makes, uses and removes disk/work on its own node in every step. With no spare, a drain between two steps joins them.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
. "$CASES/../process/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11)
cat >p.py <<'G'
import os, shutil, time
from mpi4py import MPI
w = MPI.COMM_WORLD
def step():
    os.makedirs("disk/work", exist_ok=True)
    with open("disk/work/input", "w") as f: print(w.rank, file=f)
    w.Barrier()
    with open("disk/work/input") as f: value = int(f.read())
    w.Barrier()
    shutil.rmtree("disk/work", ignore_errors=True)
    return value
step(); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("rank", w.rank, "read", step())
G
umask ${MASK:-077}
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm "rank 0 read 0" "rank 1 read 1"
