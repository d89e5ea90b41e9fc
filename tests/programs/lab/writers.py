"""Writes files in the ways that models and their scripts do, and reads each back in the next round.
Runs for the rounds given, or else until the file "stop" appears."""

import os
import sqlite3
import sys
import tempfile

import numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
own = f"rank{world.rank}"
os.mkdir(own)
log = open(f"{own}/log", "a")
database = sqlite3.connect(f"{own}/results.db")
database.execute("create table sums (round, value)")
mapped = numpy.memmap(f"{own}/mapped", float, "w+", shape=2000)
scratch = tempfile.TemporaryFile(dir=own)
shared = MPI.File.Open(world, "shared", MPI.MODE_CREATE | MPI.MODE_RDWR)


def save_restart(state):
    with open(f"{own}/restart.new", "wb") as file:
        numpy.save(file, state)
    if os.path.exists(f"{own}/restart"):
        os.replace(f"{own}/restart", f"{own}/restart.old")
    os.rename(f"{own}/restart.new", f"{own}/restart")


def through_scratch(state):
    scratch.seek(0)
    earlier = numpy.frombuffer(scratch.read())
    scratch.seek(0)
    scratch.write(state.tobytes())
    scratch.flush()
    return earlier.sum()


def advance(number):
    state = numpy.load(f"{own}/restart")
    (total,) = database.execute("select total(value) from sums").fetchone()
    state = numpy.fmod(3.7 * state + total + mapped.sum() + through_scratch(state), 1)
    save_restart(state)
    with database:
        database.execute("insert into sums values (?, ?)", (number, state.sum()))
    mapped[number * 131 % mapped.size] += state[0]
    shared.Write_at_all((number * world.size + world.rank) * state.nbytes, state)
    print(number, state.sum().hex(), file=log, flush=True)
    open(f"{own}/done{number}", "x").close()
    os.remove(f"{own}/done{number - 1}")
    assert [name for name in os.listdir(own) if name.startswith("done")] == [f"done{number}"]
    return world.allreduce(state.sum())


save_restart(numpy.random.default_rng(world.rank).random(700))
open(f"{own}/done0", "x").close()
rounds, stop = 0, False
while not stop:
    rounds += 1
    result = advance(rounds)
    if world.rank == 0:
        print("round", rounds, result.hex(), flush=True)
    stop = world.bcast(rounds == int(sys.argv[1]) if sys.argv[1:] else os.path.exists("stop"))
mapped.flush()
shared.Close()
