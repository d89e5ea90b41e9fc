# MUST MOVE: only the first node has the TMPDIR of the job, with a plain input (644) that two ranks keep open and read by name. They are drained, and then one moves on. ASK=0 does not ask tempfile.gettempdir().
# Rule: both moves succeed, and the job ends with 0 and the undisturbed output.
stage() { (($1 != 0)) || { mkdir job; echo one >job/input; }; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
disk=$PWD/disk/job; mkdir work; cd work
cat >p.py <<'G'
import os, sys, tempfile, time
from mpi4py import MPI
w = MPI.COMM_WORLD
name = (tempfile.gettempdir() if sys.argv[1] == "1" else os.environ["TMPDIR"]) + "/input"
f = open(name); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02); s = open(name).read()
print(s.strip())
G
start -n 2 --independent-ranks -x TMPDIR=$disk /usr/bin/python3 p.py ${ASK:-1}
drain 0 --to 127.0.0.11 || fail "set-up: $(drain_complaint)"; sleep .5
move 0 2
finish
must_move one one
