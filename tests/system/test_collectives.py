"""Collectives through shared memory: the library's own bits, wherever the ranks are and whatever moves."""

import os
import random
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import SOURCE, program
from harness.ferry import Ferry, Job
from harness.hold_points import HoldPoints
from harness.other_mpis import PACKAGES, STANDARD_ABIS, OtherMpi
from harness.processes import send_signal
from test_replay import SLOW_LINK, assert_predicted
from test_windows import NODES, finish, wait_for_rounds

Build = Callable[[str], Path]
# ferry has learnt the order of even the shortest sums by then.
WARM_ROUNDS = 140


@pytest.fixture(params=["openmpi4", *PACKAGES, *STANDARD_ABIS])
def build(request: pytest.FixtureRequest, ferry: Ferry) -> Build:
    return program if request.param == "openmpi4" else OtherMpi(ferry, request.param).program


def preload_counter(ferry: Ferry, *options: str) -> dict[str, str]:
    library = ferry.root / "counter.so"
    source = Path(__file__).with_name("count_collectives.c")
    subprocess.run(["cc", "-shared", "-fPIC", *options, "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library)}


def start_mixed(ferry: Ferry, binary: Path, *habit: str, env: dict[str, str] | None = None) -> Job:
    """Three ranks on each of two nodes, which are nearly always within a collective."""
    job = ferry.start("--local", 3, "--spares", 1, "--slots", 6, "-n", 6, binary, 7, 40, 16, 0, *habit, env=env)
    job.wait_for_output("round 10\n")
    return job.wait_running()


@pytest.mark.parametrize("ranks, nodes", [(2, 1), (7, 1), (8, 2), (5, 3), (12, 6)])
def test_small_collectives_give_the_librarys_bits(ferry: Ferry, build: Build, ranks: int, nodes: int) -> None:
    run = ferry.run("--local", nodes, "-n", ranks, build("collectives/mixed"), ranks, 50, 9, WARM_ROUNDS)
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("ranks, nodes", [(6, 1), (8, 2), (7, 3)])
def test_large_collectives_give_the_librarys_bits(ferry: Ferry, build: Build, ranks: int, nodes: int) -> None:
    run = ferry.run("--local", nodes, "-n", ranks, build("collectives/mixed"), ranks, 100, 19, 7)
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("ranks, nodes", [(3, 3), (4, 1)])
def test_a_collective_may_send_records_and_receive_their_parts(ferry, build, ranks, nodes):
    assert ferry.run("--local", nodes, "-n", ranks, build("collectives/unequal_counts")).ok().stdout == "done\n"


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_repeated_collective_does_not_reach_the_library(ferry: Ferry, build: Build, nodes: int) -> None:
    run = ferry.run("--local", nodes, "-n", 4, build("collectives/manners"),
                    "taken-over" if nodes == 1 else "taken-over-across", env=preload_counter(ferry))
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("setting", ["FERRY_LIBRARY_COLLECTIVES=1", "OMPI_MCA_coll_tuned_allreduce_algorithm=4"])
def test_one_ranks_setting_leaves_all_collectives_to_the_library(ferry: Ferry, setting: str) -> None:
    script = f'[ $FERRY_RANK != 2 ] || export {setting}; exec "$0" left-alone'
    run = ferry.run("--local", 1, "-n", 4, "sh", "-c", script, program("collectives/manners"),
                    env=preload_counter(ferry))
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("manner", ["progress", "eager", "errors", "rounding", "short-lived", "files", "small-stack"])
def test_collectives_keep_the_librarys_manners(ferry: Ferry, build: Build, manner: str) -> None:
    assert ferry.run("--local", 2, "-n", 4, build("collectives/manners"), manner).ok().stdout == "ok\n"


def test_a_probe_finds_what_a_neighbour_sent_before_a_barrier(ferry: Ferry, build: Build) -> None:
    assert ferry.run("--local", 1, "-n", 2, build("collectives/manners"), "probe").ok().stdout == "ok\n"


@pytest.mark.parametrize("library", ["openmpi4", *PACKAGES])
def test_ranks_may_enter_one_collective_through_different_bindings(ferry: Ferry, library: str) -> None:
    in_fortran, in_c = program("collectives/bindings"), program("collectives/manners")
    if library in PACKAGES:
        other = OtherMpi(ferry, library)
        in_fortran = other.compile_fortran("bindings", [SOURCE / "tests/programs/collectives/bindings.f90"])
        in_c = other.program("collectives/manners")
    run = ferry.run("--local", 1, "-n", 2, in_fortran, ":", "-n", 2, in_c, "beside-fortran")
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("nodes", [1, 2])
def test_odd_arguments_give_what_the_library_gives(ferry: Ferry, build: Build, nodes: int) -> None:
    assert ferry.run("--local", nodes, "-n", 4, build("collectives/manners"), "oddities").ok().stdout == "ok\n"


@pytest.mark.parametrize("ranks, nodes", [(3, 1), (7, 3), (12, 6)])
def test_a_short_block_lands_at_its_place(ferry: Ferry, build: Build, ranks: int, nodes: int) -> None:
    assert ferry.run("--local", nodes, "-n", ranks, build("collectives/lengths"), "short").ok().stdout == "ok\n"


def test_a_short_buffer_cuts_no_other_ranks_block(ferry: Ferry, build: Build) -> None:
    assert ferry.run("--local", 3, "-n", 7, build("collectives/lengths"), "cut").ok().stdout == "ok\n"


@pytest.mark.parametrize("mistake", ["allgather", "long-allgather", "allgatherv", "alltoall", "long-alltoall",
                                     "long-gather", "empty-broadcast"])
def test_lengths_that_have_no_right_answer_stop_the_job(ferry: Ferry, mistake: str) -> None:
    run = ferry.run("--local", 2, "-n", 4, program("collectives/lengths"), mistake)
    assert run.status == 125 and "the ranks of a collective disagree" in run.stderr and run.stdout == ""


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_barrier_after_a_wrong_count_of_0_stops_the_job(ferry: Ferry, nodes: int) -> None:
    run = ferry.run("--local", nodes, "-n", 4, program("collectives/count_of_0"))
    assert run.status == 125 and "the ranks of a collective disagree" in run.stderr


def test_a_profiling_tool_sees_the_programs_calls_and_no_others(ferry: Ferry, build: Build) -> None:
    run = ferry.run("--local", 1, "-n", 3, build("collectives/mixed"), 1, 20, 12, WARM_ROUNDS,
                    env=preload_counter(ferry, "-DAS_TOOL"))
    assert sorted(run.ok().lines()) == [f"{21 * WARM_ROUNDS} calls"] * 3 + ["ok"]


def test_ranks_that_share_one_core_with_a_busy_process_wake_each_other(ferry: Ferry, build: Build) -> None:
    pinned = ["taskset", "-c", random.choice(sorted(os.sched_getaffinity(0)))]
    busy = ferry.spawn(*pinned, "sh", "-c", "while :; do :; done")
    run = ferry.run("--local", 1, "-n", 4, *pinned, build("collectives/mixed"), 2, 40, 12, 20)
    busy.process.kill()
    busy.wait()
    assert run.ok().stdout == "ok\n"


@pytest.mark.parametrize("habit", ["plain", "threads"])
def test_every_result_is_right_while_ranks_meet_and_part(ferry: Ferry, build: Build, habit: str) -> None:
    job = start_mixed(ferry, build("collectives/mixed"), habit)
    choices = random.Random(43)
    for turn in range(8):
        placement = [rank["node"] for rank in job.status()["ranks"]]
        source = choices.choice(placement)
        here = [rank for rank, node in enumerate(placement) if node == source]
        job.move(here if turn % 2 else [choices.choice(here)],
                 choices.choice([node for node in NODES if node != source]),
                 "--method", ["pre-copy", "stop-and-copy", "replay"][turn % 3])
        wait_for_rounds(job)
    finish(ferry, job)


@pytest.mark.parametrize("library", ["openmpi4", *PACKAGES])
def test_sums_of_two_rounds_keep_their_bits_while_speakers_move(ferry: Ferry, library: str) -> None:
    build = program if library == "openmpi4" else OtherMpi(ferry, library).program
    job = ferry.start("--local", 6, "--spares", 1, "--slots", 6, "-n", 15, build("collectives/manners"), "short-sums",
                      env=preload_counter(ferry))
    wait_for_rounds(job)
    for ranks, node, method in [([3, 4, 5], "local5", "pre-copy"), ([1], "local4", "stop-and-copy"),
                                ([6, 8], "local1", "replay")]:
        job.wait_running().move(ranks, node, "--method", method)
        wait_for_rounds(job)
    finish(ferry, job)


@pytest.mark.parametrize("spares, moves", [(2, [([1], "local1"), ([2], "local2")]), (1, [([2, 3], "local0")])],
                         ids=["parting", "meeting"])
def test_no_move_changes_who_carries_out_a_reduction(ferry, build, spares, moves):
    job = ferry.start("--local", 3, "--spares", spares, "--slots", 4, "-n", 4, build("collectives/who_reduces"),
                      env=preload_counter(ferry))
    wait_for_rounds(job)
    for ranks, node in moves:
        job.wait_running().move(ranks, node)
        wait_for_rounds(job)
    finish(ferry, job)


def test_a_twin_gets_every_result(ferry: Ferry, build: Build) -> None:
    job = start_mixed(ferry, build("collectives/mixed"), "rewrites")
    for node in "local2", "local1":
        assert_predicted(job.move([3, 4, 5], node, "--method", "replay", *SLOW_LINK)["moves"])
        wait_for_rounds(job)
    finish(ferry, job)


def test_a_rank_moves_while_its_neighbour_is_paused_within_a_collective(ferry: Ferry) -> None:
    job = start_mixed(ferry, program("collectives/mixed"))
    for node in ["local2", "local1"] * 3:
        paused = [job.rank(3)["pid"]]
        send_signal(paused, signal.SIGSTOP)
        job.move([4], node)
        send_signal(paused, signal.SIGCONT)
        wait_for_rounds(job)
    finish(ferry, job)


def test_collectives_go_on_at_the_source_when_the_destination_dies(ferry: Ferry) -> None:
    holds = HoldPoints(ferry)
    job = start_mixed(ferry, program("collectives/mixed"), env=holds.environment)
    holds.arm("source.copy")
    drain = ferry.spawn(ferry.program, "drain", "local1", "--to", "local2", "--timeout", 10)
    holds.wait("source.copy")
    job.kill_node("local2")
    holds.release("source.copy")
    assert drain.wait().status == 1
    wait_for_rounds(job)
    finish(ferry, job)
