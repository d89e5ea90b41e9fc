"""One-sided calls: direct within a node, by orders between nodes, and right whatever moves."""

import random
import signal
from pathlib import Path

import pytest

from harness import program
from harness.other_mpis import PACKAGES, STANDARD_ABIS, OtherMpi
from harness.processes import send_signal

NODES = ["local0", "local1", "local2"]


@pytest.fixture(params=["openmpi4", *PACKAGES, *STANDARD_ABIS])
def build(request, ferry):
    """Gives a test program for each MPI in turn."""
    return program if request.param == "openmpi4" else OtherMpi(ferry, request.param).program


def wait_for_rounds(job):
    job.wait_for_output("round ", job.stdout.count("round ") + 2)


def start_stress(ferry, *command):
    job = ferry.start("--local", 3, "--spares", 1, "--slots", 4, "-n", 4, *command)
    wait_for_rounds(job)
    return job.wait_running()


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stdout.endswith("ok\n")


def borrowed_mappings(pid):
    """The start of each memfd is mapped once, and one memfd is the rank's own."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return [line for line in lines if "ferry-windows" in line and " 00000000 " in line][1:]


@pytest.mark.parametrize("nodes", [1, 2])
def test_datatypes_and_reductions_mean_what_the_library_says(ferry, build, nodes):
    assert ferry.run("--local", nodes, "-n", 2, build("windows/datatypes")).ok().stdout == "ok\n"


@pytest.mark.parametrize("nodes", [1, 2])
def test_strided_data_takes_at_most_32_mebibytes_more(ferry, nodes):
    run = ferry.run("--local", nodes, "-n", 2, program("windows/strided_memory"),
                    "send", "gather", "scatter", "put", "get", "accumulate")
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("name, ways", [("mpich", ["put"]), ("intel", ["put"]),
                                        ("openmpi5", ["put", "send"])])
def test_the_other_mpis_need_no_more_for_strided_data(ferry, name, ways):
    """MPICH and Intel MPI pack a message whole, before ferry sees it."""
    strided = OtherMpi(ferry, name).program("windows/strided_memory")
    assert ferry.run("--local", 2, "-n", 2, strided, *ways).ok().stdout == "ok\n"


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_message_in_pieces_looks_whole(ferry, ranks):
    run = ferry.run("--local", min(ranks, 2), "-n", ranks, program("channels/long_messages"))
    assert run.ok().stdout == "ok\n"


def test_a_call_within_a_node_needs_nothing_of_its_target_before_or_after_moves(ferry, build):
    job = ferry.start("--local", 2, "--spares", 1, "-n", 2, build("windows/busy_target"))
    for turn, (ranks, node) in enumerate([([0, 1], "local1"), ([0, 1], "local0"), ([], None)]):
        (ferry.directory / f"go-{turn}").touch()
        job.wait_for_output(f"turn {turn}")
        for rank in ranks:
            job.move([rank], node)
    finish(ferry, job)


@pytest.mark.parametrize("nodes", [1, 2])
def test_locks_exclude_and_end_in_any_order(ferry, build, nodes):
    assert ferry.run("--local", nodes, "-n", 4, build("windows/lock_orders")).ok().stdout == "ok\n"


def test_a_target_that_never_calls_mpi_is_served_through_moves_by_every_method(ferry, build):
    job = ferry.start("--local", 3, "--spares", 1, "-n", 2, build("windows/absent_target"))
    wait_for_rounds(job)
    job.wait_running()
    for node, method in [("local2", "replay"), ("local1", "pre-copy"), ("local0", "stop-and-copy")]:
        job.move([0], node, "--method", method)
        wait_for_rounds(job)
    finish(ferry, job)


def test_an_order_gets_past_messages_that_a_computing_target_holds_back(ferry):
    assert ferry.run("--local", 2, "-n", 2, program("windows/behind_backlog")).ok().stdout == "ok\n"


@pytest.mark.parametrize("habits", [[], ["threads"]], ids=["plain", "threads"])
def test_every_answer_is_right_while_ranks_meet_and_part(ferry, build, habits):
    job = start_stress(ferry, build("windows/stress"), *habits)
    choices = random.Random(19)
    for turn in range(8):
        placement = [rank["node"] for rank in job.status()["ranks"]]
        rank = choices.randrange(4)
        method = ["--method", ["pre-copy", "stop-and-copy", "replay"][turn % 3]]
        if turn % 2:
            job.move([rank], choices.choice([node for node in NODES if node != placement[rank]]),
                     *method)
        else:
            job.drain(placement[rank], *method)
            ferry.command("undrain", placement[rank]).ok()
        wait_for_rounds(job)
    finish(ferry, job)


def test_the_planner_gives_no_twin_to_a_rank_that_others_write_to(ferry):
    job = start_stress(ferry, program("windows/stress"), "rewrites")
    moves = job.drain("local1", "--bandwidth", "50MB/s")["moves"]
    assert "replay" not in {move["method"] for move in moves}
    log = ferry.home / "logs/local1.log"
    job.wait_for(lambda: "may write to its windows" in log.read_text(), "the reason in the log")
    wait_for_rounds(job)
    finish(ferry, job)


def test_a_rank_that_has_left_keeps_no_memory_on_its_old_node(ferry):
    job = start_stress(ferry, program("windows/stress"))
    stayer = job.rank(0)["pid"]
    job.wait_for(lambda: borrowed_mappings(stayer), "rank 0 to borrow rank 1's windows")
    job.move([1], "local2")
    job.wait_for(lambda: not borrowed_mappings(stayer), "rank 0 to drop rank 1's old windows")
    finish(ferry, job)


def test_a_neighbour_that_is_paused_within_an_access_holds_up_a_move_and_loses_nothing(ferry):
    """The page that rank 0 puts from faults, and the handler waits there."""
    job = ferry.start("--local", 2, "--spares", 1, "-n", 2, program("windows/paused_visitor"))
    job.wait_for_output("paused")
    job.wait_running()
    attempt = ferry.command("move", 1, "--to", "local1", "--json")
    assert [move["outcome"] for move in attempt.json()["moves"]] == ["aborted"]
    send_signal([job.rank(0)["pid"]], signal.SIGUSR1)
    job.wait_for_output("arrived")
    job.move([1], "local1")
    finish(ferry, job)
