"""MPICH, Intel MPI and Open MPI 5 run and move as Debian's Open MPI does, with no flag."""

import re
import signal
from pathlib import Path

import pytest

from harness import Trial
from harness.other_mpis import PACKAGES, OtherMpi
from harness.processes import family_of, send_signal
from test_launch_errors import check_error
from test_mpi_corners import CORNERS

# Corners of ferry's own components for Open MPI 4. MPICH fails the first two on its own transports
# too; docs/mpi.md has the third among the limits of the other MPIs.
OPEN_MPI_4_ONLY = ("stale_messages", "own_window", "tight_bsend")


@pytest.fixture(params=PACKAGES)
def mpi(request, ferry):
    return OtherMpi(ferry, request.param)


def test_the_corners_of_mpi_work(ferry, mpi):
    for name in sorted(set(CORNERS) - set(OPEN_MPI_4_ONLY)):
        if (mpi.name, name) == ("mpich", "loose_ends"):
            continue  # it fails under MPICH's own mpiexec too
        run = ferry.run("--local", 2, "-n", 4, mpi.program(f"defects/{name}"))
        assert (name, run.ok().stdout) == (name, "ok\n")


def test_native_transports_work_within_and_between_nodes(ferry, mpi):
    run = ferry.run("--native", "--local", 2, "-n", 4, mpi.program("defects/communicators"))
    assert run.ok().stdout == "ok\n"


def test_a_native_job_keeps_no_file_that_an_abort_would_leave(ferry, mpi):
    job = ferry.start("--native", "--local", 2, "-n", 4, mpi.program("launch/ends"), "never")
    maps = [Path(f"/proc/{rank['pid']}/maps") for rank in job.wait_running().status()["ranks"]]
    job.wait_for(lambda: not any(re.search(r"/dev/shm/\S+$", file.read_text(), re.MULTILINE)
                                 for file in maps), "MPI's shared memory to lose its names")
    (ferry.folder / "stop").touch()
    assert job.wait().ok().stderr == ""


def test_a_wrapper_that_empties_the_environment_is_an_error(ferry, mpi):
    run = ferry.run("--local", 2, "-n", 4, "env", "-i", mpi.program("defects/communicators"))
    check_error(run, 125, "cannot find ferry", "env -i")


def test_results_are_native_with_every_rank_moved_many_times(ferry, mpi):
    trial = Trial(ferry, "-n 4 --local 3", settings=["--large", "1M", "--wildcard"], mpi=mpi)
    maps = Path(f"/proc/{trial.job.rank(0)['pid']}/maps").read_text()
    assert re.findall(r"/dev/shm/\S+$", maps, re.MULTILINE) == []  # would be left behind
    for _ in range(5):
        for rank, node in enumerate(trial.placement()):
            trial.job.move([rank], f"local{(int(node[-1]) + 1) % 3}")
        trial.wait_for_progress()
    trial.job.drain("local0")
    trial.job.kill_node("local0")
    trial.wait_for_progress()
    trial.finish()


def test_failed_moves_and_a_paused_node_cost_only_time(ferry, mpi):
    trial = Trial(ferry, "-n 2 --local 5 --spares 3", mpi=mpi)
    for point, destination in ("source.copy", "local2"), ("destination.request", "local3"):
        trial.holds.arm(point)
        command = trial.begin("move", 0, "--to", destination)
        trial.holds.wait(point)
        trial.job.kill_node(destination)
        trial.holds.release(point)
        assert command.wait().json()["moves"][0]["outcome"] == "aborted"
        trial.wait_for_progress()
    paused = family_of(trial.job.node("local1")["pid"])
    send_signal(paused, signal.SIGSTOP)
    trial.job.move([0], "local4")
    send_signal(paused, signal.SIGCONT)
    trial.wait_for_progress()
    trial.finish()


def test_a_source_that_dies_in_mid_move_stops_the_job(ferry, mpi):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1 --node-timeout 5", mpi=mpi)
    trial.holds.arm("source.copy")
    command = trial.begin("move", 1, "--to", "local2")
    trial.holds.wait("source.copy")
    trial.job.kill_node("local1")
    run = trial.job.wait()
    assert (run.status, command.wait().status) == (125, 1) and "rank 1" in run.stderr


@pytest.mark.parametrize("mode", [[], ["--native"]])
def test_mpi_abort_gives_its_code(ferry, mpi, mode):
    # This program checks that the ranks are even in number, and aborts with 1.
    run = ferry.run(*mode, "--local", 2, "-n", 3, mpi.program("defects/communicators"))
    assert run.status == 1 and "MPI_Abort" in run.stderr
