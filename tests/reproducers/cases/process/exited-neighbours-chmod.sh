# MUST NOT HARM: rank 0 makes a staged directory private and exits. Rank 1, on its node, is then drained, and writes its result there.
# Rule: rank 1 finds that mode, or the drain exits 1.
stage() { mkdir -m 755 out; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD; rank = w.rank
if rank == 0: os.chmod("disk/out", 0o700)
w.Barrier(); os.listdir("disk/out"); MPI.Finalize()
if rank == 1:
    time.sleep(1); open("ready", "w").close()
    while not os.path.exists("stop"): time.sleep(.02)
    open("disk/out/result", "w").close()
    print(f"{os.stat('disk/out').st_mode & 0o777:o}")
G
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm 700
