# MUST MOVE: only the first node has an output directory. One of its four ranks changes the mode, and all write there. CHMOD=755 changes nothing.
stage() { (($1 != 0)) || mkdir -m 755 out; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:4,127.0.0.11:4 --spares 1)
cat >p.py <<'G'
import os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
if w.rank == 3: os.chmod("disk/out", int(sys.argv[1], 8))
open(f"disk/out/r{w.rank}","wb").write(os.urandom(5<<20))
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
if w.rank == 3: print(f"{os.stat('disk/out').st_mode & 0o7777:o}")
G
start -n 4 /usr/bin/python3 p.py ${CHMOD:-750}
drain 0
finish
must_move ${CHMOD:-750}
