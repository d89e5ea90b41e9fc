# MUST MOVE: as renewed-token-parted, but the ranks are Python programs that ask tempfile.gettempdir(), where the token is. ASK=0 does not ask.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
stage() { (umask 077; echo one >token); }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 2 --host 127.0.0.10:2,127.0.0.11:1,127.0.0.12:1)
disk=$PWD/disk; mkdir work; cd work
cat >p.py <<'G'
import os, sys, tempfile, time
from mpi4py import MPI
w = MPI.COMM_WORLD
top = tempfile.gettempdir() if sys.argv[1] == "1" else os.environ["TMPDIR"]
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02); s = open(top + "/token").read()
print(s.strip())
G
start -n 2 --independent-ranks -x TMPDIR=$disk /usr/bin/python3 p.py ${ASK:-1}
for n in 0 1 2; do (cd ..; on_node $n sh -c "umask 077; echo two >new; mv new token"); done; sleep .5
drain 0
finish
must_move two two
