# MUST MOVE: the working directory is on FUSE. Each rank reads the input once under a SHARED lock, as HDF5 does, and closes it. Three full nodes; one is drained.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
need bindfs
mkdir server served; echo input >server/mesh
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host ${HOSTS:-127.0.0.10:2,127.0.0.11:3,127.0.0.12:3})
cat >p.py <<'G'
import fcntl, os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
if sys.argv[1] == "h5py":
    import h5py
    with h5py.File("served/mesh.h5", "r") as f: f["x"][:]
else:
    with open("served/mesh") as f:
        if sys.argv[1] == "flock": fcntl.flock(f, fcntl.LOCK_SH)
        f.read()
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.05)
if w.rank == 0: print("done")
G
[[ ${HOW:-flock} != h5py ]] || /usr/bin/python3 -c 'import h5py; h5py.File("server/mesh.h5", "w")["x"] = [1, 2]'
start --independent-ranks -n 6 --map-by node /usr/bin/python3 p.py ${HOW:-flock}
drain 0
finish
must_move done
