"""Replay: a twin predicts a rank's pages, and a twin that fails costs only time."""

import functools
import os
import re
import signal
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, Trial, program
from harness.hold_points import HoldPoints
from harness.other_mpis import PACKAGES, OtherMpi
from harness.processes import replay_mappings_of, wait_until

STATE_BYTES = 24 * 2**20
SLOW_LINK = ["--bandwidth", "100MB/s"]


class Stepper:
    """Ranks 2 and 3 of four run on local1, and wait for rank 0 in each step."""

    def __init__(self, ferry, *habits, options=(), wrapper=(), binary=None, env=None, hosts=None, **how):
        self.ferry = ferry
        self.holds = HoldPoints(ferry)
        self._env = env or {}
        self._command = ["-n", 4, binary or program("replay/openmp_stepper"), *habits]
        ferry.give(write(ferry.directory / "input", os.urandom(2**16)))
        start = hosts.start if hosts else functools.partial(ferry.start, "--local", 3)
        self.job = start("--spares", 1, *options, *self._command[:2], *wrapper, *self._command[2:],
                         env={**self.holds.environment, **self._env}, **how)
        self.job.wait_for_output("running")
        self.job.wait_running()

    def drain(self, *options, node="local1"):
        moves = self.job.drain(node, *options)["moves"]
        assert [move["outcome"] for move in moves] == ["committed"] * 2, moves
        return moves

    def log(self, node="local1"):
        return "".join(path.read_text() for path in self.ferry.home.glob(f"logs/{node}.*"))

    def finish(self):
        for rank in self.job.status()["ranks"]:
            assert not replay_mappings_of(rank["pid"])
        (self.ferry.directory / "stop").touch()
        return self.check_result()

    def check_result(self):
        """Compares the digest with that of an undisturbed run. Returns the number of steps."""
        output = self.job.wait().ok().stdout
        steps = output.split()[1]
        elsewhere = self.ferry.make_directory(self.ferry.root / "undisturbed")
        self.ferry.give(write(elsewhere / "input", (self.ferry.directory / "input").read_bytes()))
        again = self.ferry.run("--local", 1, *self._command, env={**self._env, "STEPS": steps}, cwd=elsewhere)
        assert output == again.ok().stdout
        return int(steps)


def write(path, contents):
    path.write_bytes(contents)
    return path


def assert_predicted(moves, state_bytes=STATE_BYTES):
    """The state has gone once, as the snapshot, and the twin has kept it right."""
    for move in moves:
        assert (move["method"], move["twin_failure"]) == ("replay", ""), move
        assert move["predicted_bytes"] > 0.95 * state_bytes, move


@pytest.mark.parametrize("library", ["openmpi4", *PACKAGES])
@pytest.mark.parametrize("habit", ["waits", "tests", "allocates"])
def test_a_twin_predicts_the_state_under_every_mpi(ferry, library, habit):
    binary = None if library == "openmpi4" else OtherMpi(ferry, library).program(
        "replay/openmp_stepper", "-fopenmp")
    stepper = Stepper(ferry, habit, binary=binary)
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK))
    stepper.finish()


@pytest.mark.parametrize("setting", [
    {"env": {"OMP_NUM_THREADS": "3", "OMP_WAIT_POLICY": "passive"}},
    {"options": ["--bind-to", "core", "--oversubscribe"]},
    {"env": {"FERRY_NO_WRITE_TRACKING": "1"}},
    {"wrapper": ["sh", "-c", '"$@" | cat', "sh"]},
    {"wrapper": ["sh", "-c", 'ulimit -s unlimited; exec "$@"', "sh"]},
], ids=["OpenMP", "bound", "no dirty tracking", "in a pipeline", "unlimited stack"])
def test_a_twin_predicts_the_state(ferry, setting):
    stepper = Stepper(ferry, **setting)
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK))
    stepper.finish()


def test_a_rank_that_has_moved_gets_a_twin_again(ferry):
    stepper = Stepper(ferry, "allocates")
    for node in "local2", "local1", "local2":
        assert_predicted(stepper.job.move([2, 3], node, "--method", "replay", *SLOW_LINK)["moves"])
    stepper.finish()


def test_a_twin_may_use_as_much_memory_as_its_rank_does_within_a_step(ferry):
    stepper = Stepper(ferry, "peaks")
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK))
    stepper.finish()


def test_a_twin_reads_input_and_writes_no_file(ferry):
    stepper = Stepper(ferry, "files")
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK))
    steps = stepper.finish()
    for rank in range(4):
        assert (ferry.directory / f"log.{rank}").read_text().split() == list(map(str, range(steps)))
        assert (ferry.directory / f"restart.{rank}").read_text() == f"{steps - 1}\n"


def test_a_python_program_is_predicted(ferry):
    stepper = Stepper(ferry, SOURCE / "tests/programs/replay/stepper.py", binary="/usr/bin/python3")
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK))
    stepper.finish()


def test_a_fortran_model_is_predicted(ferry):
    trial = Trial(ferry, "-n 4 --local 3 --spares 1", "ocean", ["--grid", 600, "--tracers", 12])
    moves = trial.job.drain("local1", "--method", "replay", *SLOW_LINK)["moves"]
    assert_predicted(moves, state_bytes=300 * 300 * 12 * 8)
    trial.finish()


@pytest.mark.parametrize("habit, failure, right_share", [
    ("errs", "", 0),
    ("errs-once", "", 0.95),
    ("crashes", "it got the signal SIG", 0),
    ("exits", "another MPI call", 0),
    ("diverges", "another MPI call", 0),
    ("grows", "MiB of memory", 0),
    ("threads", "", 0),
])
def test_a_twin_that_fails_changes_no_result(ferry, habit, failure, right_share):
    stepper = Stepper(ferry, habit)
    for move in stepper.drain("--method", "replay", *SLOW_LINK):
        assert move["method"] == "replay" and failure in move["twin_failure"], move
        assert move["predicted_bytes"] >= right_share * STATE_BYTES
        assert habit != "errs" or move["predicted_bytes"] < STATE_BYTES / 2
    stepper.finish()


def test_a_log_that_overflows_does_not_hold_the_rank_up(ferry):
    stepper = Stepper(ferry, "large")
    stepper.holds.arm("source.replay")
    move = ferry.spawn(FERRY, "move", 2, "--to", "local2", "--method", "replay", "--json",
                       "--bandwidth", "10MB/s")
    stepper.holds.wait("source.replay")
    (ferry.directory / "burst").touch()
    stepper.holds.release("source.replay")
    (outcome,) = move.wait().ok().json()["moves"]
    assert "overflowed" in outcome["twin_failure"]
    stepper.finish()


def test_the_freeze_does_not_wait_for_a_twin_that_hangs(ferry):
    stepper = Stepper(ferry, "hangs")
    moves = stepper.drain("--bandwidth", "30MB/s")
    assert any("behind when the freeze could wait no longer" in move["twin_failure"] for move in moves)
    stepper.finish()


@pytest.mark.parametrize("habit", ["reads", "polls"])
def test_a_forced_replay_gives_up_a_twin_that_waits_for_its_own_pipe(ferry, habit):
    def steps():
        return (ferry.directory / "log.2").read_text().count("\n")

    stepper = Stepper(ferry, "files", "pipe", habit)
    stepper.holds.arm("source.twin-start")
    move = ferry.spawn(FERRY, "move", 2, "--to", "local2", "--method", "replay", "--json")
    stepper.holds.wait("source.twin-start")
    at_snapshot = steps()
    wait_until(lambda: steps() > at_snapshot + 1, "a whole step that the twin must repeat")
    stepper.holds.release("source.twin-start")
    (outcome,) = move.wait().ok().json()["moves"]
    assert outcome["twin_failure"] == "it waited for a pipe or a socket", outcome
    stepper.finish()


def test_a_rank_with_a_memory_limit_gets_no_snapshot(ferry):
    stepper = Stepper(ferry, wrapper=["sh", "-c", 'ulimit -v 8000000; exec "$@"', "sh"])
    for move in stepper.drain("--method", "replay"):
        assert move["method"] == "pre-copy" and "ulimit -v" in move["twin_failure"]
    stepper.finish()


def test_a_cancelled_replay_leaves_nothing_in_the_rank(ferry):
    stepper = Stepper(ferry)
    pids = [stepper.job.rank(rank)["pid"] for rank in (2, 3)]
    drain = ferry.spawn(FERRY, "drain", "local1", "--method", "replay", "--bandwidth", "5MB/s")
    wait_until(lambda: "its snapshot of" in stepper.log(), "a snapshot")
    assert any(map(replay_mappings_of, pids))
    ferry.command("cancel", "local1").ok()
    assert drain.wait().status == 1
    stepper.finish()


def test_a_rank_that_exits_during_its_replay_is_not_blamed_on_the_destination(ferry):
    stepper = Stepper(ferry)
    pid = stepper.job.rank(2)["pid"]
    keeper = int(Path(f"/proc/{pid}/stat").read_text().split()[3])
    ferry.spawn(FERRY, "move", 2, "--to", "local2", "--method", "replay", "--bandwidth", "1MB/s")
    wait_until(lambda: "its snapshot of" in stepper.log(), "a snapshot")
    os.kill(keeper, signal.SIGSTOP)  # so the copy fails before the agent is told of the end
    try:
        os.kill(pid, signal.SIGKILL)
        ending = r"rank 2: \w+ in its \S+ phase: (.*)"
        wait_until(lambda: re.search(ending, stepper.log()), "the move to end")
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert re.search(ending, stepper.log())[1].startswith("the rank exited")


@pytest.mark.parametrize("options, habits, method, reason", [
    (["--bandwidth", "30MB/s"], [], "replay", r"replay of ranks \d"),
    (["--bandwidth", "30MB/s"], ["threads"], "pre-copy", "several of its threads call MPI"),
    (["--method", "pre-copy"], [], "pre-copy", "the method is pre-copy"),
    (["--method", "stop-and-copy"], [], "stop-and-copy", "the method is stop-and-copy"),
], ids=["slow link", "threads", "pre-copy", "stop-and-copy"])
def test_the_planner_chooses_a_method_and_logs_why(ferry, options, habits, method, reason):
    stepper = Stepper(ferry, *habits)
    assert method in {move["method"] for move in stepper.drain(*options)}
    wait_until(lambda: re.search(reason, stepper.log()), f"'{reason}' in the log")
    stepper.finish()


def test_a_drain_waits_for_another_nodes_drain_but_not_for_ever(ferry):
    stepper = Stepper(ferry)
    stepper.holds.arm("source.pre-copy")
    held = ferry.spawn(FERRY, "drain", "local0", "--method", "replay")
    stepper.holds.wait("source.pre-copy")
    stepper.drain("--method", "replay")
    wait_until(lambda: "not waiting any longer for other nodes" in stepper.log(), "the log")
    stepper.holds.release("source.pre-copy")
    held.wait().ok()
    stepper.finish()


def test_an_unknown_method_is_bad_usage(ferry):
    refused = ferry.command("drain", "local0", "--method", "twin")
    assert refused.status == 2 and "auto, stop-and-copy, pre-copy, replay" in refused.stderr
