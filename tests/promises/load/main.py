"""The program in Python: each step adds pickled messages, NumPy's reductions, a thread and files."""

import ctypes
import os
import pickle
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"
import numpy
from mpi4py import MPI

load = ctypes.CDLL(str(Path(__file__).with_name("libload.so")))
for word in sys.argv[1:]:
    load.set_option(word.encode())
load.begin_run()
world = MPI.COMM_WORLD.Dup()
field = numpy.random.default_rng(world.rank).integers(1 << 60, size=50000)
diary, past = Path(f"diary.{world.rank}"), {}

with ThreadPoolExecutor(1) as pool:
    while load.run_step():
        rolled = pool.submit(numpy.roll, field, 7)
        letter = {"from": world.rank, "edge": field[: 1 + field[0] % 9000], "past": len(past)}
        letter = world.sendrecv(letter, (world.rank + 1) % world.size, source=(world.rank - 1) % world.size)
        total = numpy.empty(100, field.dtype)
        world.Allreduce(field[:100], total, MPI.BXOR)
        field = rolled.result() * 3 + letter["edge"].sum() + total.sum()
        past[int(field[1] % 500)] = str(field[2]) * 20
        with diary.open("a") as file:
            print(field[3], file=file)
        seen = field.tobytes() + pickle.dumps(sorted(past.items())) + diary.read_bytes()
        load.note_own_work(ctypes.c_int64(zlib.crc32(seen)))
load.end_run()
