# NO DRAIN: the job sets no TMPDIR, and all its ranks are on one node. Rank 0 makes a temporary file, and all open it with MPI-IO. KEEP=1 sets a TMPDIR.
# Rule: the job does what it does under mpirun; at the least it ends.
need_mpi4py
[[ -n ${KEEP:-} ]] || unset TMPDIR
cat >job.py <<'P'
import os, tempfile
from mpi4py import MPI
world = MPI.COMM_WORLD
name = world.bcast(tempfile.mkstemp()[1] if world.rank == 0 else None)
open("ready", "w").close()
MPI.File.Open(world, name, MPI.MODE_RDWR | MPI.MODE_CREATE | MPI.MODE_DELETE_ON_CLOSE).Close()
os.write(1, b"done\n")
P
if control; then under_mpirun -n 2 /usr/bin/python3 job.py; else
  NODES=(--local 1)
  start -n 2 /usr/bin/python3 job.py
  await 5 eval '! job_runs' || fail "MPI_File_open hangs"
  finish
fi
must_be_right done done
