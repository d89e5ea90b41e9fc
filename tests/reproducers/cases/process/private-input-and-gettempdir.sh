# MUST MOVE: as private-input-parted, but the ranks ask tempfile.gettempdir(), where the input is. ASK=0 does not ask.
# Rule: both moves succeed, and the job ends with 0 and the undisturbed output.
stage() { (($1 == 1)) || (umask ${MASK:-077}; echo one >input); }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
disk=$PWD/disk; mkdir work; cd work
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
