"""MPI_Win_allocate_shared gives a group one copy, which moves once and stays shared."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from harness import SOURCE, Cluster, Ferry, Finished, HoldPoints, Job, program
from harness.other_mpis import PACKAGES, STANDARD_ABIS, OtherMpi
from harness.processes import of_those_left, open_files_of

Build = Callable[[str], Path]
LIBRARIES = ["openmpi4", *PACKAGES]
MEGABYTE = 10**6
TABLE = "windows/shared_table"


@pytest.fixture(params=[*LIBRARIES, *STANDARD_ABIS])
def build(request: pytest.FixtureRequest, ferry: Ferry) -> Build:
    return program if request.param == "openmpi4" else OtherMpi(ferry, request.param).program


def wait_for_rounds(job: Job) -> Job:
    job.wait_for_output("round\n", job.stdout.count("round\n") + 2)
    return job


def start(ferry: Ferry, *command: object, **options: Any) -> Job:
    """Two groups of two ranks, and a spare."""
    job = ferry.start("--local", 3, "--spares", 1, "--slots", 4, "-n", 4, *command, **options)
    return wait_for_rounds(job).wait_running()


def finish(ferry: Ferry, job: Job) -> None:
    wait_for_rounds(job)
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stdout.endswith("ok\n")


def share(ferry: Ferry, job: Job) -> None:
    (ferry.directory / "share").touch()
    job.wait_for_output("shared\n")


def placement(job: Job) -> list[str]:
    return [rank["node"] for rank in job.status()["ranks"]]


def windows_of(job: Job, rank: int) -> set[str]:
    """The inodes that it has mapped."""
    maps = Path(f"/proc/{job.rank(rank)['pid']}/maps").read_text()
    return set(re.findall(r"(\d+) +/memfd:ferry-group-memory", maps))


def shared_bytes(job: Job) -> int:
    """What the kernel charges all ranks together for their shared windows."""
    smaps = "".join(Path(f"/proc/{rank['pid']}/smaps").read_text() for rank in job.status()["ranks"])
    return 1024 * sum(map(int, re.findall(r"ferry-group-memory.*?\nPss: +(\d+)", smaps, re.S)))


def holds_windows(agent_pid: int) -> bool:
    return any("ferry-group-memory" in name for name in open_files_of(agent_pid))


def test_the_calls_do_what_the_standard_says(ferry: Ferry, build: Build) -> None:
    run = ferry.run("--local", 2, "-n", 6, build("windows/shared_calls"), 3, "strict").ok()
    assert run.stdout == "ok\n" and "MPI_Win_allocate_shared fails: cannot map" in run.stderr


def test_mpirun_agrees_with_those_checks(ferry: Ferry) -> None:
    assert ferry.mpirun("-n", 3, program("windows/shared_calls"), 3).ok().stdout == "ok\n"


@pytest.mark.parametrize("library", LIBRARIES)
def test_fortran_shares_an_array(ferry: Ferry, library: str) -> None:
    binary = program("windows/shared_fortran") if library == "openmpi4" else OtherMpi(
        ferry, library).compile_fortran("shared_fortran", [SOURCE / "tests/programs/windows/shared_fortran.f90"])
    assert ferry.run("--local", 2, "-n", 4, binary).ok().stdout == "2 share\n"


@pytest.mark.parametrize("options", [["--local", 2], ["--local", 1, "--independent-ranks"]])
def test_a_window_for_several_groups_stops_the_job(ferry: Ferry, options: list[object]) -> None:
    script = "from mpi4py import MPI; MPI.Win.Allocate_shared(8, comm=MPI.COMM_WORLD)"
    run = ferry.run(*options, "-n", 2, "/usr/bin/python3", "-c", script)
    assert run.status == 125 and "MPI_Comm_split_type" in run.stderr


def test_a_large_table_is_kept_counted_and_sent_once(ferry: Ferry) -> None:
    job = ferry.start("--local", 2, "--spares", 1, "--slots", 8, "-n", 8, program(TABLE), 100)
    wait_for_rounds(job).wait_running()
    assert 99 * MEGABYTE < shared_bytes(job) < 101 * MEGABYTE
    job.wait_for(lambda: job.node("local0")["drain_bytes"] > 100 * MEGABYTE, "the table in the estimate")
    assert job.node("local0")["drain_bytes"] < 200 * MEGABYTE
    moves = job.drain("local0")["moves"]
    assert 90 * MEGABYTE < sum(move["bytes"] for move in moves) < 200 * MEGABYTE
    assert len({frozenset(windows_of(job, rank)) for rank in range(8)}) == 1
    source = job.node("local0")["pid"]
    job.wait_for(lambda: not holds_windows(source), "the source to free the table")
    finish(ferry, job)


def test_a_large_table_has_gone_ahead_when_the_ranks_stop(ferry: Ferry) -> None:
    holds = HoldPoints(ferry)
    job = start(ferry, program(TABLE), 64, env=holds.environment)
    destination = Path(f"/proc/{job.node('local2')['pid']}/fd")
    holds.arm("source.flush")
    drain = ferry.spawn(ferry.program, "drain", "--json", "local0", "--method", "pre-copy")
    holds.wait("source.flush")
    files = of_those_left(lambda link: (str(link.readlink()), link.stat()), destination.iterdir())
    arrived = {status.st_ino: status.st_blocks * 512 for name, status in files if "ferry-group-memory" in name}
    assert 60 * MEGABYTE < sum(arrived.values()) < 65 * MEGABYTE
    wait_for_rounds(job)
    holds.release("source.flush")
    moves = drain.wait().ok().json()["moves"]
    assert {move["method"] for move in moves} == {"pre-copy"}
    assert sum(move["bytes"] for move in moves) < 100 * MEGABYTE
    finish(ferry, job)


def test_windows_come_and_go_through_drains_by_every_method(ferry: Ferry, build: Build) -> None:
    job = start(ferry, build(TABLE), 20, "churn")
    for turn, method in enumerate(["pre-copy", "stop-and-copy", "replay", "auto"] * 2):
        source = placement(job)[turn % 4]
        moves = job.drain(source, "--method", method)["moves"]
        assert "replay" not in {move["method"] for move in moves}
        ferry.command("undrain", source).ok()
        wait_for_rounds(job)
    finish(ferry, job)


def test_groups_on_one_node_keep_their_own_tables(ferry: Ferry) -> None:
    job = start(ferry, program(TABLE), 20)
    job.move([2, 3], "local0")
    job.move([0, 1, 2, 3], "local2")
    assert windows_of(job, 0) == windows_of(job, 1) and not windows_of(job, 0) & windows_of(job, 2)
    job.move([0, 1], "local1")
    finish(ferry, job)


@pytest.mark.parametrize("options", [[], ["--dry-run"], ["--accept", "local-sharing"]])
def test_ranks_are_parted_only_once_their_window_is_freed(ferry: Ferry, options: list[str]) -> None:
    job = start(ferry, program(TABLE), 1, "late")
    share(ferry, job)
    refused = job.ferry("move", "--json", 1, "--to", "local2", *options)
    [move] = refused.json()["moves"]
    assert (refused.status, move["outcome"]) == (1, "refused")
    assert "ranks 0-1 share memory from MPI_Win_allocate_shared" in move["reason"]
    (ferry.directory / "share").unlink()
    job.wait_for_output("freed\n")
    agent = job.node("local0")["pid"]
    job.wait_for(lambda: not holds_windows(agent), "the agent to free the table")
    job.move([1], "local2")
    finish(ferry, job)


def test_a_drain_does_not_spread_them_over_stand_in_nodes(ferry: Ferry) -> None:
    job = wait_for_rounds(ferry.start("--local", 3, "--slots", 3, "-n", 6, program(TABLE), 1)).wait_running()
    refused = job.ferry("drain", "--json", "local1")
    assert refused.status == 1 and "cannot be parted" in refused.json()["moves"][0]["reason"]
    job.drain("local1", "--oversubscribe")
    assert placement(job)[2] == placement(job)[3]
    finish(ferry, job)


def test_independent_ranks_have_a_table_each_and_move_alone(ferry: Ferry) -> None:
    job = start(ferry, "--independent-ranks", program(TABLE), 1)
    assert not windows_of(job, 0)
    job.move([1], "local2")
    finish(ferry, job)


def test_a_window_that_is_made_during_the_move_of_one_rank_keeps_it_there(ferry: Ferry) -> None:
    holds = HoldPoints(ferry)
    job = start(ferry, program(TABLE), 1, "late", env=holds.environment)
    holds.arm("source.flush")
    move = ferry.spawn(ferry.program, "move", 1, "--to", "local2")
    holds.wait("source.flush")
    share(ferry, job)
    holds.release("source.flush")
    refused = move.wait()
    assert refused.status == 1 and "MPI_Win_allocate_shared" in refused.stdout + refused.stderr
    assert placement(job)[:2] == ["local0"] * 2
    finish(ferry, job)


@pytest.mark.parametrize("change", ["made", "freed", "replaced"])
def test_a_window_may_change_between_the_pre_copy_and_the_freeze(ferry: Ferry, change: str) -> None:
    holds = HoldPoints(ferry)
    job = start(ferry, program(TABLE), 20, "late", env=holds.environment)
    if change != "made":
        share(ferry, job)
    holds.arm("source.flush")
    drain = ferry.spawn(ferry.program, "drain", "--json", "local0", "--method", "pre-copy")
    holds.wait("source.flush")
    if change != "made":
        (ferry.directory / "share").unlink()
        job.wait_for_output("freed\n")
    if change != "freed":
        (ferry.directory / "share").touch()
        job.wait_for_output("shared\n", 1 if change == "made" else 2)
    holds.release("source.flush")
    assert [move["outcome"] for move in drain.wait().ok().json()["moves"]] == ["committed"] * 2
    finish(ferry, job)


def test_a_parted_group_is_brought_together_for_its_window(ferry: Ferry, build: Build) -> None:
    job = start(ferry, build(TABLE), 1, "late")
    job.move([1], "local1")
    job.move([2], "local2")
    share(ferry, job)
    job.wait_for(lambda: (nodes := placement(job))[::2] == nodes[1::2], "the status to show each group on one node")
    finish(ferry, job)


def test_a_group_that_cannot_be_brought_together_stops_the_job_with_the_reason(ferry: Ferry) -> None:
    script = """if True:
        import os, socket, time
        from mpi4py import MPI
        while not os.path.exists("share"):
            time.sleep(0.01)
        server = socket.socket(socket.AF_UNIX)
        server.connect("outside")
        MPI.Win.Allocate_shared(8, comm=MPI.COMM_WORLD)"""
    outside = "import socket, time; s = socket.socket(socket.AF_UNIX); s.bind('outside'); s.listen(); " \
              "print('up', flush=True); [each.recv(1) for each in [s.accept()[0], s.accept()[0]]]"
    ferry.spawn("/usr/bin/python3", "-c", outside).wait_for_output("up")
    job = ferry.start("--local", 2, "--spares", 1, "-n", 2, "--node-timeout", 10, "/usr/bin/python3", "-c", script)
    job.wait_running().move([1], "local1")
    (ferry.directory / "share").touch()
    ended = job.wait()
    assert ended.status == 125 and "wait in MPI_Win_allocate_shared" in ended.stderr
    assert "could not be drained now: ranks" not in ended.stderr


@pytest.mark.parametrize("point", ["source.flush", "source.copy", "destination.commit"])
def test_the_table_stays_shared_when_the_destination_dies(ferry: Ferry, point: str) -> None:
    holds = HoldPoints(ferry)
    job = start(ferry, program(TABLE), 20, "churn", env=holds.environment)
    holds.arm(point)
    move = ferry.spawn(ferry.program, "move", 0, 1, "--to", "local2", "--method", "pre-copy")
    holds.wait(point)
    job.kill_node("local2")
    holds.release(point)
    assert move.wait().status == 1
    wait_for_rounds(job).move([0, 1], "local1")
    finish(ferry, job)


def test_the_table_moves_between_hosts_with_disks_of_their_own(
        ferry: Ferry, cluster: Callable[..., Cluster]) -> None:
    hosts = cluster(2, slots=2, private_directory=ferry.make_directory(ferry.root / "disk"))
    job = wait_for_rounds(hosts.start("--spares", 1, "-n", 2, program(TABLE), 20, "churn")).wait_running()
    job.drain("host0")
    finish(ferry, job)


def test_a_table_is_booked_once_and_leaves_no_peak_when_freed(
        ferry: Ferry, cluster: Callable[..., Cluster]) -> None:
    """The destination's control group is a stand-in. Four copies would take 400 MB."""
    hosts = cluster(2, slots=4)
    hosts.network.make_private("host1", "/sys/fs/cgroup")
    job = wait_for_rounds(hosts.start("--spares", 1, "-n", 4, program(TABLE), 100, "late")).wait_running()

    def dry_run(megabytes: int) -> Finished:
        hosts.network.hosts["host1"].shell(f"echo {megabytes * MEGABYTE} > /sys/fs/cgroup/memory.max")
        return job.ferry("drain", "host0", "--to", "host1", "--dry-run")

    share(ferry, job)
    assert "too little memory" in dry_run(90).stderr
    dry_run(220).ok()
    (ferry.directory / "share").unlink()
    job.wait_for_output("freed\n")
    wait_for_rounds(job)
    dry_run(220).ok()
    finish(ferry, job)


def test_forked_children_go_on_sharing_a_window_that_outlasts_mpi(ferry: Ferry) -> None:
    script = """if True:
        import os, time
        from mpi4py import MPI
        rank = MPI.COMM_WORLD.rank
        window = MPI.Win.Allocate_shared(2, comm=MPI.COMM_WORLD)
        marks = memoryview(window.Shared_query(0)[0])
        if os.fork() == 0:
            while not os.path.exists("stop"):
                time.sleep(0.01)
            marks[rank] = 1
            os._exit(0)
        MPI.Finalize()
        print("forked", flush=True)
        while bytes(marks) != bytes([1, 1]):
            time.sleep(0.01)
        os.wait()"""
    job = ferry.start("--local", 2, "--spares", 1, "-n", 2, "/usr/bin/python3", "-c", script)
    job.wait_for_output("forked", 2)
    job.drain("local0")
    assert all(rank["movable"] for rank in job.status()["ranks"])
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stderr == ""
