"""Nodes with more ranks than a transfer has streams for. bench/full-node measures how fast they drain."""

import fcntl
import os
import signal
import time
from pathlib import Path

import pytest

from harness import Ferry
from harness.full_node import start_full_nodes
from harness.processes import family_of, send_signal

RANKS = 48
PAUSE_SECONDS = 1.5
USER_OUT_OF_PIPES = 2
USE_UP_PIPES = """
import contextlib, fcntl, os, signal
for size in 1 << 20, 1 << 16:
    with contextlib.suppress(PermissionError):
        for _ in range(400):
            fcntl.fcntl(os.pipe()[0], fcntl.F_SETPIPE_SZ, size)
print("done")
signal.pause()
"""


def outcomes(answer: dict) -> list[tuple[int, str]]:
    return sorted((move["rank"], move["outcome"]) for move in answer["moves"])


def is_traced(pid: int) -> bool:
    return "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()


def assert_is_locked(path: Path) -> None:
    with path.open() as file, pytest.raises(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)


def test_all_ranks_move_in_one_vote_under_a_low_descriptor_limit(ferry: Ferry) -> None:
    trial = start_full_nodes(ferry, 1, RANKS, descriptors=1024)
    assert outcomes(trial.job.drain("local0")) == [(rank, "committed") for rank in range(RANKS)]
    trial.finish()
    assert (ferry.home / "logs/local0.log").read_text().count("to be the witness") == 1


def test_ranks_with_a_lock_each_move_at_the_first_attempt_and_keep_their_locks(ferry: Ferry) -> None:
    trial = start_full_nodes(ferry, 2, RANKS // 2, locks=True)
    assert outcomes(trial.job.drain("local0")) == [(rank, "committed") for rank in range(RANKS // 2)]
    for rank in range(RANKS):
        assert_is_locked(ferry.directory / f"lock.{rank}")
    trial.finish()


def test_ranks_move_although_their_user_is_at_the_limit_on_pipes() -> None:
    if os.geteuid() != 0:
        pytest.skip("only root can take a user whose limit no other test shares")
    with Ferry(user=USER_OUT_OF_PIPES) as ferry:
        trial = start_full_nodes(ferry, 1, 4)
        other_program = ferry.spawn("/usr/bin/python3", "-uc", USE_UP_PIPES)
        other_program.wait_for_output("done")
        assert outcomes(trial.job.drain("local0")) == [(rank, "committed") for rank in range(4)]
        send_signal([other_program.pid], signal.SIGKILL)
        other_program.wait()
        trial.finish()


def test_ranks_whose_new_processes_are_killed_cost_the_others_nothing(ferry: Ferry) -> None:
    trial = start_full_nodes(ferry, 1, RANKS)
    trial.holds.arm("source.copy")
    command = trial.begin("move", *range(RANKS), "--to", "local1")
    trial.holds.wait("source.copy")
    agent = trial.job.node("local1")["pid"]
    new = [pid for pid in family_of(agent) if is_traced(pid)]
    assert len(new) == RANKS
    send_signal(new[4:], signal.SIGKILL)  # enough to break every stream that the transfer began with
    trial.holds.release("source.copy")
    assert sorted(outcome for _, outcome in outcomes(command.wait().json())) == (
        ["aborted"] * (RANKS - 4) + ["committed"] * 4)
    trial.finish()


def test_a_forced_replay_leaves_a_lane_to_the_ranks_without_twins(ferry: Ferry) -> None:
    trial = start_full_nodes(ferry, 1, RANKS, messages_per_second=26)
    answer = trial.job.drain("local0", "--method", "replay")
    assert outcomes(answer) == [(rank, "committed") for rank in range(RANKS)]
    assert "replay" in {move["method"] for move in answer["moves"]}
    trial.finish()


def test_a_freeze_is_reported_by_the_wall_clock(ferry: Ferry) -> None:
    trial = start_full_nodes(ferry, 1, 2)
    agent = trial.job.node("local0")["pid"]
    trial.holds.arm("source.copy")
    command = trial.begin("drain", "local0")
    trial.holds.wait("source.copy")
    os.kill(agent, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    os.kill(agent, signal.SIGCONT)
    trial.holds.release("source.copy")
    assert all(move["freeze_seconds"] >= PAUSE_SECONDS for move in command.wait().ok().json()["moves"][:2])
    trial.finish()


def test_a_failed_drain_does_not_print_a_line_for_each_rank(ferry: Ferry) -> None:
    trial = start_full_nodes(ferry, 1, RANKS)
    trial.holds.arm("destination.commit")
    command = trial.begin("drain", "local0", "--to", "local1")
    trial.holds.wait("destination.commit")
    trial.job.kill_node("local1")
    failed = command.wait()
    assert failed.status == 1 and "the same holds for these ranks of local0: " in failed.stderr
    assert len(failed.stderr.splitlines()) < RANKS
    assert {move["rank"] for move in failed.json()["moves"]} == set(range(RANKS))
    trial.finish()
