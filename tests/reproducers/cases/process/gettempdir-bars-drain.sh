# MUST MOVE: input is staged in the job's TMPDIR on each node; the working directory is shared. Ranks read it, and ask tempfile.gettempdir(). ASK=0 does not ask.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
stage() { echo input >grid; }
. "$CASES/../process/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:3,127.0.0.12:3)
disk=$PWD/disk
[[ -n ${BELOW:-} ]] || { mkdir work; cd work; }  # BELOW=1: the disk is mounted below the working directory
cat >p.py <<'G'
import os, sys, tempfile, time
from mpi4py import MPI
w = MPI.COMM_WORLD
open((tempfile.gettempdir() if sys.argv[1] == "1" else os.environ["TMPDIR"]) + "/grid").read()
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.05)
if w.rank == 0: print("done")
G
start -n 6 --independent-ranks --map-by node -x TMPDIR=$disk /usr/bin/python3 p.py ${ASK:-1}
drain 0
finish
must_move done
