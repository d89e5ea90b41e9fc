"""MPICH, Intel MPI and Open MPI 5 run and move as Debian's Open MPI does, with no flag."""

import pytest

from harness import Trial
from harness.other_mpis import PACKAGES, OtherMpi
from test_mpi_corners import CORNERS


@pytest.fixture(params=PACKAGES)
def mpi(request, ferry):
    return OtherMpi(ferry, request.param)


def test_the_corners_of_mpi_work(ferry, mpi):
    for name in CORNERS:
        if (mpi.name, name) == ("mpich", "loose_ends"):
            continue  # it fails under MPICH's own mpiexec too
        run = ferry.run("--local", 2, "-n", 4, mpi.program(f"defects/{name}"))
        assert (name, run.ok().stdout) == (name, "ok\n")


def test_native_transports_work_within_and_between_nodes(ferry, mpi):
    run = ferry.run("--native", "--local", 2, "-n", 4, mpi.program("defects/communicators"))
    assert run.ok().stdout == "ok\n"


def test_results_are_native_with_every_rank_moved_many_times(ferry, mpi):
    trial = Trial(ferry, "-n 4 --local 3", settings=["--large", "1M", "--wildcard"], mpi=mpi)
    for _ in range(5):
        for rank, node in enumerate(trial.placement()):
            trial.job.move([rank], f"local{(int(node[-1]) + 1) % 3}")
        trial.wait_for_progress()
    trial.job.drain("local0")
    trial.job.kill_node("local0")
    trial.wait_for_progress()
    trial.finish()
