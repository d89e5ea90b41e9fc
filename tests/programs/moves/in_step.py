"""in_step.py SHARED: ranks with a log on the local disk, which all run the code in SHARED/code at the same step."""

import ctypes
import os
import sys
import time

from mpi4py import MPI

world, shared = MPI.COMM_WORLD, sys.argv[1]
rank, libc = world.rank, ctypes.CDLL(None)


def read_code():
    if rank != 0 or not os.path.exists(f"{shared}/code"):
        return None
    with open(f"{shared}/code") as order:
        os.unlink(order.name)
        return order.read()


with open(f"log.{rank}", "w") as log:
    for step in range(sys.maxsize):
        print(step, file=log, flush=True)
        with open(f"{shared}/draft.{rank}", "w") as progress:
            progress.write(str(step))
        os.rename(progress.name, f"{shared}/step.{rank}")
        if code := world.allgather(read_code())[0]:
            exec(code)
        time.sleep(0.005)
