# MUST NOT HARM: a rank holds an exclusive lock on its node's copy of a staged file. A program on the spare has long had a shared lock on the spare's own copy.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { echo input >grid; }
. "$CASES/../process/own_disks.bash"
on_node 2 flock -s grid sleep 200 &
cat >p.py <<'G'
import fcntl, os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
f = os.open("disk/grid", os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("done")
G
start -n 2 /usr/bin/python3 p.py
drain 1 --timeout 10 &
sleep 20; touch stop
await 60 eval '! job_runs' || fail "the job still stands 80 s after the drain began"
finish
must_not_harm done done
