"""Each rank maps the input, and replaces its checkpoint. Rank 0 writes snapshots and a table."""

import json
import os
from pathlib import Path

import numpy
from mpi4py import MPI

import stencil

world = MPI.COMM_WORLD
above, below = (world.rank - 1) % world.size, (world.rank + 1) % world.size
settings = json.loads(Path("settings.json").read_text())
initial = numpy.load("initial.npy", mmap_mode="r")
state = numpy.pad(numpy.array_split(initial, world.size, axis=1)[world.rank], [(0, 0), (1, 1), (0, 0)])
os.makedirs("output", exist_ok=True)

for step in range(1, settings["steps"] + 1):
    for field in state:
        world.Sendrecv(field[1], above, recvbuf=field[-1], source=below)
        world.Sendrecv(field[-2], below, recvbuf=field[0], source=above)
    stencil.advance(*state, settings["feed"], settings["kill"])
    if step % settings["checkpoint_steps"] == 0:
        numpy.save(f"output/new.{world.rank}.npy", state)
        os.replace(f"output/new.{world.rank}.npy", f"output/checkpoint.{world.rank}.npy")
        mass = world.allreduce(state[1, 1:-1].sum())
        if world.rank == 0:
            print("step", step, mass.hex())
            with open("output/mass.csv", "a") as table:
                print(step, mass, sep=",", file=table)
    if step % settings["snapshot_steps"] == 0 and (strips := world.gather(state[1, 1:-1])):
        numpy.save(f"output/snapshot.{step}.npy", numpy.concatenate(strips))
