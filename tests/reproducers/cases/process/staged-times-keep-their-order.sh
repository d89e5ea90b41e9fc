# MUST NOT HARM: on every node the staged index is newer than the staged data. The rank reads the data, moves, and then checks that the index is not outdated.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { mkdir data index; echo x >data/genome; echo y >index/genome.idx
  touch -d "2026-01-01 10:$((50 - 10 * $1)):00" data/genome; touch -d "2026-01-01 10:$((50 - 10 * $1)):05" index/genome.idx; }
. "$CASES/own_disks.bash"
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
open("disk/data/genome").read(); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("index is", "fresh" if os.path.getmtime("disk/index/genome.idx") >= os.path.getmtime("disk/data/genome") else "outdated")
G
start -n 2 /usr/bin/python3 p.py
drain 1
finish
must_not_harm "index is fresh" "index is fresh"
