# MUST MOVE: two ranks keep a private input open that the spare lacks, and read it by name in each step. They are drained, and then one moves on.
# Rule: both moves succeed, and the job ends with 0 and the undisturbed output.
stage() { (($1 == 1)) || (umask ${MASK:-077}; echo one >input); }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
f = open("disk/input"); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02); s = open("disk/input").read()
print(s.strip())
G
start -n 2 --independent-ranks /usr/bin/python3 p.py
drain 0 --to 127.0.0.11 || fail "set-up: $(drain_complaint)"; sleep .5
move 0 2
finish
must_move one one
