# MUST MOVE: LD_LIBRARY_PATH names a local cache behind a link, equal on all nodes. A rank tries to load a kernel, builds it there, loads it and unloads it. DIRECT=1 leaves out the link.
need_mpi4py
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
set_up_node() { mount -t tmpfs local "$LOCAL"; (cd $LOCAL; mkdir -p disk/cache; ln -s disk scratch); }
start_own_nodes
cache=$LOCAL/scratch/cache
[[ -z ${DIRECT:-} ]] || cache=$LOCAL/disk/cache
cat >job.py <<'END'
import ctypes, os, subprocess, time
from mpi4py import MPI
world = MPI.COMM_WORLD
try: kernel = ctypes.CDLL("libkernel.so")
except OSError:
    subprocess.run(["cc", "-shared", "-xc", "-", "-o", os.environ["LD_LIBRARY_PATH"] + "/libkernel.so"], input=b"int f(void) { return 7; }")
    kernel = ctypes.CDLL("libkernel.so")
import _ctypes; answer = kernel.f(); _ctypes.dlclose(kernel._handle)
world.barrier(); open("ready", "w").close()
while not world.allreduce(os.path.exists("stop")): time.sleep(.02)
os.write(1, b"%d\n" % answer)
END
start -n 2 -x LD_LIBRARY_PATH=$cache /usr/bin/python3 job.py
drain 1
finish
must_move 7 7
