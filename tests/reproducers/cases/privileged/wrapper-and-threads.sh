# MUST MOVE: on nodes without user namespaces, ranks with threads run under a wrapper script, and one moves by each method.
# Rule: pids and thread ids stay, and new threads and children start after each move.
. "$CASES/site.bash"
cat >threads.py <<'END'
import os, subprocess, threading, time
from mpi4py import MPI
def ids(): return os.getpid(), os.getppid(), sorted(t.native_id for t in workers if os.path.exists(f"/proc/self/task/{t.native_id}"))
memory = os.urandom(32 << 20)
workers = [threading.Thread(target=time.sleep, args=[1e6], daemon=True) for _ in range(4)]
for worker in workers: worker.start()
before = ids()
MPI.COMM_WORLD.Barrier()
open("ready", "w").close()
while not MPI.COMM_WORLD.allreduce(os.path.exists("stop")):
    (brief := threading.Thread(target=time.sleep, args=[0.01])).start()
    brief.join()
print(ids() == before, subprocess.call("true"), flush=True)
END
. "$CASES/../apps/other-user.bash"
start -n 2 sh -c '/usr/bin/python3 threads.py; true'
for method in pre-copy replay stop-and-copy; do
  drain 1 --method $method
  control || "$FERRY" undrain "$DRAINED" >/dev/null
done
finish
must_move "True 0" "True 0"
