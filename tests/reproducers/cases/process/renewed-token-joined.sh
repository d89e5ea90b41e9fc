# MUST MOVE: as renewed-token-parted, but one rank on each node, the token in a directory like /tmp, and no spare.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
stage() { chown 12345 .; chmod 1777 .; (umask ${MASK:-077}; echo one >token); }
. "$CASES/own_disks.bash"
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
w.Barrier(); open("ready", "w").close()
def wait(name):
    while w.allreduce(not os.path.exists(name), MPI.LAND): time.sleep(.02)
wait("renewed"); print(open("disk/token").read().strip()); w.Barrier(); open("read", "w").close(); wait("stop")
G
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:1,127.0.0.11:2)
start -n 2 /usr/bin/python3 p.py
for n in 0 1 2; do on_node $n sh -c "umask ${MASK:-077}; echo two >new; mv new token"; done
touch renewed; await 20 test -e read
drain 0
finish
must_move two two
