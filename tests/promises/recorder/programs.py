"""Builds the recorded programs for each MPI."""

import subprocess
from pathlib import Path

from .lab import ROOT

HERE = Path(__file__).resolve().parent.parent
NAME = "load"


def build(mpi, directory):
    """A job sees `directory` as ROOT/programs, and the other MPIs in ROOT/mpis."""
    (directory / mpi).mkdir(parents=True, exist_ok=True)
    compiler, libraries = ["mpicc.openmpi"], []
    if mpi != "openmpi4":
        from harness.other_mpis import OtherMpi
        prefix = OtherMpi(None, mpi).prefix
        compiler = ["cc", f"-I{prefix}/include"]
        libraries = [f"-L{prefix}/lib", f"-Wl,-rpath,{ROOT}/mpis/{mpi}/lib", "-lmpi"]
    subprocess.run([*compiler, "-O2", "-Wall", "-D_GNU_SOURCE", "-pthread", *sorted(HERE.glob("load/*.c")),
                    *libraries, "-o", directory / mpi / NAME], check=True)
