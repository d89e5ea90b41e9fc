# MUST NOT HARM: a rank locks and unlocks a directory of a FUSE mount that passes locks to its server, and then locks a file there.
# Rule: the rank still has the lock after a drain, which may succeed or exit 1.
need bindfs
need_mpi4py
mkdir server served
touch server/lock
set_up_node() { bindfs --multithreaded --enable-lock-forwarding server served; }
start_own_nodes
cat >job.py <<'END'
import fcntl, os, time
from mpi4py import MPI
directory = os.open("served", os.O_RDONLY)
fcntl.flock(directory, fcntl.LOCK_EX)
os.close(directory)
lock = open("served/lock")
fcntl.flock(lock, fcntl.LOCK_EX)
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(.02)
os.system("flock -n server/lock echo free || echo held")
END
ACCEPT_FUSE=()
start -n 1 /usr/bin/python3 job.py
drain 0
finish
must_not_harm held
