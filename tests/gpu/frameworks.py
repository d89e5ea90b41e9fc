"""frameworks.py torch|nccl|cupy|jax STEPS|-: an MPI program on a framework. It runs and prints as stencil.cu does."""

import ctypes
import hashlib
import os
import sys
import time

import numpy

ctypes.CDLL("libmpi.so.40", ctypes.RTLD_GLOBAL)
mpi = ctypes.CDLL(None)


def handle(name):
    return ctypes.c_void_p(ctypes.addressof(ctypes.c_char.in_dll(mpi, f"ompi_mpi_{name}")))


def total(value):
    own, result = ctypes.c_double(value), ctypes.c_double()
    mpi.MPI_Allreduce(
        ctypes.byref(own), ctypes.byref(result), 1, handle("double"), handle("op_sum"), handle("comm_world")
    )
    return result.value


class Training:
    def __init__(self, rank, kind):
        import torch

        self.torch, nn = torch, torch.nn
        torch.manual_seed(rank)
        self.net = nn.Sequential(nn.Linear(1024, 2048), nn.Tanh(), nn.Dropout(), nn.Linear(2048, 1024)).cuda()
        self.optimizer = torch.optim.Adam(self.net.parameters())
        if kind == "nccl":
            torch.distributed.init_process_group("nccl", store=torch.distributed.HashStore(), rank=0, world_size=1)
            torch.distributed.all_reduce(torch.ones(1, device="cuda"))

    def advance(self, shared):
        batch = self.torch.randn(256, 1024, device="cuda") + shared
        loss = (self.net(batch) - batch).square().mean()
        self.optimizer.zero_grad()
        loss.backward()
        self.optimizer.step()
        return loss.item() % 1

    def contents(self):
        return b"".join(each.detach().cpu().numpy().tobytes() for each in self.net.parameters())


class Lattice:
    def __init__(self, rank, kind):
        os.environ.update(XLA_PYTHON_CLIENT_PREALLOCATE="false", JAX_ENABLE_X64="1", JAX_PLATFORMS="cuda")
        self.arrays = __import__("jax").numpy if kind == "jax" else __import__("cupy")
        self.state = self.arrays.asarray(numpy.random.default_rng(rank).random((2048, 2048)))

    def advance(self, shared):
        x = 0.97 * self.state + 0.01 * (
            self.arrays.roll(self.state, 1, 0) + self.arrays.roll(self.state, 1, 1) + shared / 2
        )
        self.state = 3.99 * x * (1 - x)
        return float(self.state[5, 5])

    def contents(self):
        return self.state.tobytes()


def main(kind, steps):
    mpi.MPI_Init(None, None)
    rank = int(os.environ["OMPI_COMM_WORLD_RANK"])
    model = (Training if kind in ("torch", "nccl") else Lattice)(rank, kind)
    step, shared = 0, 0.0
    while not total(os.path.exists("stop") if steps == "-" else step == int(steps)):
        shared = total(model.advance(shared))
        step += 1
        time.sleep(0.02 if steps == "-" else 0)
        if rank == 0 and step == 3:
            print("running", flush=True)
    digest = total(int(hashlib.sha256(model.contents()).hexdigest()[:12], 16))
    if rank == 0:
        print(f"result {step} {int(digest):x}", flush=True)
    mpi.MPI_Finalize()


main(*sys.argv[1:])
