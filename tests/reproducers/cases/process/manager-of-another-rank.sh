# NO DRAIN: two Python ranks of one node share a dictionary of a multiprocessing.Manager, whose socket is in the job's TMPDIR.
# Rule: the job does what it does under mpirun.
need_mpi4py
cat >program.py <<'END'
import multiprocessing
from mpi4py import MPI
world = MPI.COMM_WORLD
multiprocessing.current_process().authkey = b"job"
manager = multiprocessing.Manager() if world.rank == 0 else None
shared = world.bcast(manager and (kept := manager.dict(answer=42)))
print(shared["answer"], flush=True)
del shared
world.Barrier()
END
launch 1 -n 2 /usr/bin/python3 -m mpi4py program.py
must_be_right 42 42
