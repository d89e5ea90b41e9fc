"""Each system call that a destination makes for a move fails in turn. The rank then runs on at its
source, or has arrived whole. With --whole-matrix that is every call, and otherwise a sample."""

import collections
import contextlib
import os
import subprocess
import zlib

import pytest

from faults.failing_calls import Call, FailingCalls
from harness import program, wait_until

SHARDS = 32
# The shape, the shard and the number of shards.
SAMPLE = [*(("alone", shard, 8) for shard in range(8)), ("tree", 0, 8), ("tree", 4, 8), ("twin", 0, 16), ("twin", 8, 16)]
WRAPPERS = {"alone": [], "tree": ["bash", "-c", 'set -o pipefail; "$@" | cat', "-"], "twin": []}


class Trial:
    """A job of one rank on host0. The calls of host1 can be made to fail."""

    def __init__(self, ferry, cluster, shape):
        wrapper = WRAPPERS[shape]
        # The twin never runs, since it cannot have a seccomp listener beside the test's.
        self._method = ["--method", "replay"] if shape == "twin" else []
        self.calls = ferry.own(FailingCalls(ferry.root))
        directory = ferry.make_directory(ferry.root / "local")
        self.hosts = cluster(2, private_directory=directory, wrappers={"host1": self.calls.wrapper})
        self.job = self.hosts.start("-n", 1, "--spares", 1, *wrapper, program("moves/self_checking"),
                                    directory, stdin=subprocess.PIPE).wait_running()
        self.checks = 0
        self.check_rank()

    def check_rank(self):
        self.checks += 1
        with contextlib.suppress(BrokenPipeError):  # the wait says why the job has ended
            os.write(self.job.process.stdin.fileno(), b"\n")
        self.job.wait_for_output(f"checked {self.checks}\n")

    def move(self, doomed):
        """Returns what became of the move, with the rank back on host0."""
        self.calls.begin(doomed)
        moved = self.job.ferry("move", "--json", 0, "--to", "host1", *self._method)
        self.calls.end()
        self.check_rank()
        assert self.hosts.agents["host1"].is_running(), "its other ranks would have died with it"
        if moved.status != 0:
            assert self.job.rank(0)["node"] == "host0", moved
            return self.settle("stayed")
        self.job.move([0], "host0")
        self.check_rank()
        return self.settle("arrived" if self.calls.has_failed else "call not made")

    def settle(self, outcome):
        def is_idle():
            status = self.job.status()
            return not status["moves"] and status["nodes"][1]["state"] == "spare"
        wait_until(is_idle, "host1 to be an idle spare")
        return outcome


def calls_of_one_move(trial, whole):
    for _ in range(2):  # the second finds the copies that the first has left, as all later ones do
        trial.move(None)
    for (caller, name), count in sorted(trial.calls.counts.items()):
        for occurrence in range(1, count + 1) if whole else {1, count}:
            yield Call(caller, name, occurrence)


def pytest_generate_tests(metafunc):
    whole = [(shape, shard, SHARDS) for shape in WRAPPERS for shard in range(SHARDS)]
    metafunc.parametrize("shape, shard, shards", whole if metafunc.config.getoption("whole_matrix") else SAMPLE)


def test_no_failing_call_harms_the_rank(ferry, cluster, shape, shard, shards, record_property):
    trial = Trial(ferry, cluster, shape)
    tally = collections.Counter()
    for call in list(calls_of_one_move(trial, whole=shards == SHARDS)):
        if (zlib.crc32(f"{call.caller} {call.name}".encode()) + call.occurrence) % shards != shard:
            continue
        print(call)
        tally[f"failing call: {trial.move(call)}"] += 1
    assert tally["failing call: stayed"] > 0
    assert trial.move(None) == "call not made"
    trial.job.process.stdin.close()
    trial.job.wait().ok()
    record_property("tally", dict(tally))
