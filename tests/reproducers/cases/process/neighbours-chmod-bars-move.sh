# MUST MOVE: rank 0 makes a staged directory private. Rank 1 never touches its node's disk, and is moved. MODE=755 changes nothing.
stage() { mkdir -m 755 out; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
disk=$PWD/disk; mkdir work; cd work
cat >p.py <<'G'
import os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
if w.rank == 0: os.chmod(os.environ["OUT_DIRECTORY"], int(sys.argv[1], 8))
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("done")
G
start -n 2 --independent-ranks -x OUT_DIRECTORY=$disk/out /usr/bin/python3 p.py ${MODE:-700}
move 1 1
finish
must_move done done
