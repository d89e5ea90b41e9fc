# MUST MOVE: a rank claims each of COUNT input files with flock, reads it and closes it. All nodes see that directory. LOCK=0 takes no locks.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
mkdir tasks; mount -t tmpfs t tasks; (cd tasks; seq ${COUNT:-135000} | xargs touch)
cat >p.py <<'G'
import fcntl, os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
for name in os.listdir("tasks") if w.rank == 1 else []:
    f = os.open("tasks/" + name, os.O_RDONLY)
    if sys.argv[1] == "1": fcntl.flock(f, fcntl.LOCK_EX)
    os.close(f)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.05)
if w.rank == 0: print("done")
G
start -n 2 /usr/bin/python3 p.py ${LOCK:-1}
drain 1
finish
must_move done
