"""MPICH, Intel MPI and Open MPI 5 run and move as Debian's Open MPI does, with no flag."""

import re
import signal
from pathlib import Path

import pytest

from harness import Trial
from harness.other_mpis import PACKAGES, OtherMpi
from harness.processes import family_of, open_files_of, send_signal
from test_launch_errors import STATIC_WRAPPER, check_error
from test_applications import rounds_in
from test_mpi_corners import CORNERS

# Else their own runs add within the node first, and the ocean's energy differs in its last bit.
SUMS_THAT_IGNORE_NODES = {"MPIR_CVAR_DEVICE_COLLECTIVES": "none",
                          "MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "recursive_doubling",
                          "I_MPI_ADJUST_ALLREDUCE": "1"}


@pytest.fixture(params=PACKAGES)
def mpi(request, ferry):
    return OtherMpi(ferry, request.param)


def test_the_corners_of_mpi_work(ferry, mpi):
    for name in CORNERS:
        if (mpi.name, name) == ("mpich", "loose_ends"):
            continue  # it fails under MPICH's own mpiexec too
        run = ferry.run("--local", 2, "-n", 4, mpi.program(f"defects/{name}"))
        assert (name, run.ok().stdout) == (name, "ok\n")


@pytest.mark.parametrize("name", ["sizes", "threads", "waiting", "dynamic_window"])
def test_large_messages_threads_waits_and_dynamic_windows(ferry, mpi, name):
    assert ferry.run("--local", 2, "-n", 2, mpi.program(f"channels/{name}")).ok().stdout == "ok\n"


@pytest.mark.parametrize("name", ["mpich", "intel"])
def test_a_destructor_gets_its_last_message_and_the_next_communicator_none(ferry, name):
    last_words = OtherMpi(ferry, name).program("channels/last_words")
    assert ferry.run("--local", 2, "-n", 2, last_words).ok().stdout == "ok\n"


def test_a_synchronous_send_ends_with_its_own_receive(ferry, mpi):
    assert ferry.run("--local", 2, "-n", 2, mpi.program("channels/set_aside")).ok().stdout == "ok\n"


@pytest.mark.parametrize("name", ["mpich", "intel"])
def test_isend_of_short_messages_never_waits_for_their_receiver(ferry, name):
    local_isend = OtherMpi(ferry, name).program("channels/local_isend")
    assert ferry.run("--local", 2, "-n", 2, local_isend).ok().stdout == "ok\n"


def test_mpi_io_writes_the_native_file(ferry, mpi):
    writer = mpi.program("applications/shared_file")
    expected = mpi.mpirun("-n", 4, writer, "native").ok().lines()
    assert ferry.run("--local", 2, "-n", 4, writer, "ferried").ok().lines() == expected
    assert (ferry.directory / "ferried").read_bytes() == (ferry.directory / "native").read_bytes()


def test_sessions_work(ferry, mpi):
    rounds = 3 if mpi.name == "mpich" else 1  # the others cannot start again under mpiexec either
    run = ferry.run("--local", 2, "-n", 4, mpi.program("channels/sessions"), rounds)
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("call", ["put", "bsend"])
def test_datatypes_and_buffered_sends_work_in_one_session_after_another(ferry, call):
    sessions = OtherMpi(ferry, "mpich").program("channels/later_sessions")
    assert ferry.run("--local", 2, "-n", 2, sessions, call).ok().stdout == "ok\n"


@pytest.mark.parametrize("ranks, case", [(1, "window"), (2, "threads")])
def test_mpich_is_not_put_to_sleep_while_it_is_needed(ferry, ranks, case):
    busy = OtherMpi(ferry, "mpich").program("channels/busy_library")
    assert ferry.run("--local", 1, "-n", ranks, busy, case).ok().stdout == "ok\n"


def test_native_transports_work_within_and_between_nodes(ferry, mpi):
    run = ferry.run("--native", "--local", 2, "-n", 4, mpi.program("defects/communicators"))
    assert run.ok().stdout == "ok\n"


def test_a_native_job_keeps_no_file_that_an_abort_would_leave(ferry, mpi):
    job = ferry.start("--native", "--local", 2, "-n", 4, mpi.program("launch/ends"), "never")
    maps = [Path(f"/proc/{rank['pid']}/maps") for rank in job.wait_running().status()["ranks"]]
    job.wait_for(lambda: not any(re.search(r"/dev/shm/\S+$", file.read_text(), re.MULTILINE)
                                 for file in maps), "MPI's shared memory to lose its names")
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stderr == ""


def test_a_wrapper_that_empties_the_environment_is_an_error(ferry, mpi):
    run = ferry.run("--local", 2, "-n", 4, "env", "-i", mpi.program("defects/communicators"))
    check_error(run, 125, "cannot find ferry", "env -i")


def test_a_wrapper_that_drops_even_the_preload_is_an_error(ferry, mpi):
    # The loop outlives an MPI that gives up for want of its environment.
    run = ferry.run("--local", 2, "-n", 2, STATIC_WRAPPER, "/bin/sh", "-c",
                    'while :; do TMPDIR=$PWD "$0" never; done', mpi.program("launch/ends"))
    assert run.status == 125 and "has loaded MPI without ferry" in run.stderr


@pytest.mark.parametrize("name, settings", [("traffic", ["--large", "1M", "--wildcard"]),
                                            ("ocean", ["--grid", 48])], ids=["traffic", "ocean"])
def test_results_are_native_with_every_rank_moved_many_times(ferry, mpi, name, settings):
    ferry.environment.update(SUMS_THAT_IGNORE_NODES if name == "ocean" else {})
    trial = Trial(ferry, "-n 4 --local 3", name, settings, mpi=mpi)
    maps = Path(f"/proc/{trial.job.rank(0)['pid']}/maps").read_text()
    assert re.findall(r"/dev/shm/\S+$", maps, re.MULTILINE) == []  # would be left behind
    for _ in range(5):
        for rank, node in enumerate(trial.placement()):
            trial.job.move([rank], f"local{(int(node[-1]) + 1) % 3}")
        trial.wait_for_progress()
    # Any other shared memory would have each move search all the processes of the machine.
    pid = trial.job.rank(0)["pid"]
    names = [*Path(f"/proc/{pid}/maps").read_text().splitlines(), *open_files_of(pid)]
    assert [name for name in names if name.endswith("(deleted)") and "memfd:ferry-" not in name] == []
    trial.job.drain("local0")
    trial.job.kill_node("local0")
    trial.wait_for_progress()
    trial.finish()


def test_threads_and_a_window_move(ferry, mpi):
    hybrid = ["env", "OMP_WAIT_POLICY=passive", mpi.program("applications/hybrid", "-fopenmp")]
    job = ferry.start("--local", 2, "-n", 2, *hybrid)
    job.wait_for_output("round ")
    for turn in range(4):
        for rank in range(2):
            job.move([rank], f"local{(rank + turn + 1) % 2}")
        job.wait_for_output("round ", job.stdout.count("round ") + 2)
    (ferry.directory / "stop").touch()
    rounds = rounds_in(job.wait().ok().stdout)
    assert rounds == rounds_in(mpi.mpirun("-n", 2, *hybrid, len(rounds)).ok().stdout)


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


@pytest.mark.parametrize("nodes", [1, 2])
def test_messages_that_stay_with_their_sender_arrive_whole_and_in_order(ferry, mpi, nodes):
    assert ferry.run("--local", nodes, "-n", 2, mpi.program("channels/staying")).ok().stdout == "ok\n"


def test_a_rank_takes_in_what_it_must_pass_over(ferry, mpi):
    largest_buffered = {"mpich": 4000, "intel": 256000, "openmpi5": 64000}[mpi.name]
    run = ferry.run("--local", 2, "-n", 3, mpi.program("channels/held_back"), largest_buffered)
    assert run.ok().stdout == "ok\n"
