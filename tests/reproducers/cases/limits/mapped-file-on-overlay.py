# Each rank keeps a file of its own mapped, as numpy.memmap does. It takes no lock.
import mmap, os, time
from mpi4py import MPI

world = MPI.COMM_WORLD
with open(f"disk/field{world.rank}", "w+b") as file:
    file.truncate(1 << 20)
    field = mmap.mmap(file.fileno(), 0)  # keeps a duplicate of the descriptor
field[0] = 7
world.Barrier()
open("ready", "w").close()
while world.allreduce(not os.path.exists("stop"), MPI.LAND):
    time.sleep(0.02)
os.write(1, f"rank {world.rank} has {field[0]}\n".encode())
