"""mates.py SHARED: ranks of one node that would notice if they were parted.

Each logs its steps on the node's own disk, and in SHARED. When SHARED/use names two ranks, the first leaves
things on the node and tells the second by MPI, which must find them all. SHARED/stop ends the job.
"""

import ctypes
import fcntl
import os
import socket
import subprocess
import sys
import time

from mpi4py import MPI

world, shared = MPI.COMM_WORLD, sys.argv[1]
libc = ctypes.CDLL(None)
SYS_OPEN = 2


def leave_things(reader):
    note = libc.syscall(SYS_OPEN, b"note", os.O_CREAT | os.O_WRONLY, 0o600)
    os.write(note, b"for my mate")
    fcntl.flock(note, fcntl.LOCK_EX)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("socket")
        listener.listen()
        world.send({name: os.stat(name).st_ino for name in os.listdir()}, reader)
        world.recv(source=reader)
    assert os.path.samestat(os.fstat(note), os.stat("read")) and not os.path.exists("note")
    os.close(note)
    os.unlink("socket")


def find_things(writer, steps):
    inodes = world.recv(source=writer)
    assert list(inodes.items()) == [(name, os.stat(name).st_ino) for name in os.listdir()]
    assert subprocess.check_output(["cat", "note"]) == b"for my mate"
    with open("note") as note:
        assert libc.flock(note.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB) == -1
    with socket.socket(socket.AF_UNIX) as line:
        line.connect("socket")
    for rank in range(world.size):
        with open(f"log.{rank}") as log:
            assert log.read().split()[:steps] == [str(step) for step in range(steps)]
    os.rename("note", "read")
    world.send(None, writer)
    print("found all", flush=True)


def read_order():
    if os.path.exists(f"{shared}/stop"):
        return "stop"
    if not os.path.exists(f"{shared}/use"):
        return None
    with open(f"{shared}/use") as order:
        os.unlink(order.name)
        return [int(word) for word in order.read().split()]


def main():
    with open(f"log.{world.rank}", "w") as log:
        for step in range(sys.maxsize):
            print(step, file=log, flush=True)
            with open(f"{shared}/draft.{world.rank}", "w") as progress:
                progress.write(str(step))
            os.rename(progress.name, f"{shared}/step.{world.rank}")
            order = world.allgather(read_order() if world.rank == 0 else None)[0]
            if order == "stop":
                return
            if order and world.rank == order[0]:
                leave_things(order[1])
            if order and world.rank == order[1]:
                find_things(order[0], step + 1)
            time.sleep(0.005)


main()
