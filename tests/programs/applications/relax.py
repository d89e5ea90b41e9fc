"""mpi4py: pickled objects, arrays and a window. Runs for the rounds given, or else until the file
"stop" appears."""

import os
import sys
import time

import numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
left, right = (world.rank - 1) % world.size, (world.rank + 1) % world.size
field = numpy.random.default_rng(world.rank).random(30_000)
edge = numpy.zeros(100)
window = MPI.Win.Create(edge, comm=world)

rounds, stop = 0, False
while not stop:
    rounds += 1
    sending = world.issend({"from": world.rank, "part": field[:rounds * 997 % field.size]}, right)
    part = world.recv(source=MPI.ANY_SOURCE)["part"]
    sending.wait()
    window.Fence()
    window.Put(field[-edge.size:], left)
    window.Fence()
    field[:part.size] += part
    field[:edge.size] += edge
    total = numpy.empty_like(field)
    world.Allreduce(field, total)
    field = numpy.fmod(3.7 * field + total, 1)
    sums = world.gather(field.sum())
    if world.rank == 0:
        print("round", rounds, sum(sums).hex(), flush=True)
    if len(sys.argv) == 1:
        time.sleep(0.003)
    stop = world.bcast(rounds == int(sys.argv[1]) if sys.argv[1:] else os.path.exists("stop"))
window.Free()
