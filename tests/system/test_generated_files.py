"""Random file operations on the nodes' own disks, with drains, joins, returns and losses of power between them.

Each job runs two programs, one on each of two nodes, which use the same names. What the ranks see, and what is
on each node at the end, must be as in a run without drains. `--file-jobs 5000` runs 10,000 programs.
"""

import os
import random
import stat
from pathlib import Path

import pytest

from harness import program

ROUNDS, RANKS = 5, 4
RANKS_PROGRAM, STATIC_PROGRAM = program("file_ops/ranks"), program("file_ops/static")


def pytest_generate_tests(metafunc):
    first, count = (metafunc.config.getoption(name) for name in ("--first-file-seed", "--file-jobs"))
    metafunc.parametrize("seed", [pytest.param(seed, marks=[pytest.mark.privileged] * (seed % 4 == 3))
                                  for seed in range(first, first + count)])


def describe(path):
    """All that a job script could find of one name, other than the times that the seed has not set."""
    status = path.lstat()
    found = {"mode": oct(status.st_mode), "owner": (status.st_uid, status.st_gid)}
    if status.st_mtime < 1e9:
        found["time"] = status.st_mtime_ns
    if stat.S_ISLNK(status.st_mode):
        found["target"] = os.readlink(path)
    if stat.S_ISREG(status.st_mode):
        found |= {"contents": hash(path.read_bytes()), "size": status.st_size, "names": status.st_nlink}
    marks = [name for name in os.listxattr(path, follow_symlinks=False) if name.startswith("user.")]
    return found | {name: os.getxattr(path, name, follow_symlinks=False) for name in marks}


class Run:
    """One job on four nodes. Each node has its own files under the job's names, the two spares too."""

    def __init__(self, ferry, nodes, seed, name):
        self.ferry, self.nodes = ferry, nodes
        self.orders = ferry.make_directory(ferry.root / name)
        for index, host in enumerate(nodes.names):
            nodes.network.hosts[host].shell(f"find {ferry.directory} -mindepth 1 -delete")
            ferry.execute(STATIC_PROGRAM, seed * 4 + index, 40, inside=nodes.network.inside(host)).ok()
            nodes.network.hosts[host].shell(f"sync -f {ferry.directory}")
        self.job = nodes.start("-n", RANKS, "--spares", 2, "--map-by", "ppr:2:node", "--no-spread",
                               "--accept", "listing-order",  # the raw listing only looks for a store
                               RANKS_PROGRAM, seed, ROUNDS, self.orders, STATIC_PROGRAM).wait_running()

    def begin_round(self, number):
        (self.orders / f"go.{number}").touch()

    def await_round(self, number):
        self.job.wait_for((self.orders / f"done.{number}").exists, f"round {number} to end")

    def drain_some_node(self, dice):
        """Any other node may be the destination: a spare, the other group's, or the one where the ranks began."""
        source = self.job.rank(dice.randrange(RANKS))["node"]
        destination = dice.choice([name for name in self.nodes.names if name != source])
        method = dice.choice(["auto", "auto", "stop-and-copy", "pre-copy"])
        loses_power = bool(self.nodes.disks) and dice.random() < 0.3
        print(f"drain {source} --to {destination} --method {method}", "and cut its power" * loses_power)
        drained = self.job.ferry("drain", source, "--to", destination, "--method", method)
        # A file in a directory that the ranks have closed to themselves cannot be read, so they stay.
        if drained.status == 1 and "the user may not read it" in drained.stderr:
            loses_power = False
        else:
            drained.ok()
        if loses_power:
            self.nodes.power_off(source)
            self.nodes.network.reconnect(source)
            self.nodes.start_agent(source)
            self.job.wait_for(lambda: self.job.ferry("undrain", source).status == 0, "the job to find the new agent")
        self.job.ferry("undrain", source).ok()

    def finish(self):
        self.job.wait().ok()
        logs = {rank: (self.orders / f"log.{rank}").read_text("latin-1").splitlines() for rank in range(RANKS)}
        return logs, {name: self.files_of(name) for name in self.nodes.names}

    def files_of(self, name):
        top = Path(f"/proc/{self.nodes.network.hosts[name].pid}/root{self.ferry.directory}")
        paths = (Path(directory, each) for directory, below, files in os.walk(top) for each in below + files)
        return {str(path.relative_to(top)): describe(path) for path in paths}


def test_files_are_those_of_an_undisturbed_run(ferry, cluster, seed):
    dice = random.Random(seed)
    nodes = cluster(4, slots=RANKS, **{"private_directory" if seed % 3 == 2 else "disk_directory": ferry.directory})

    undisturbed = Run(ferry, nodes, seed, "undisturbed")
    for number in range(ROUNDS):
        undisturbed.begin_round(number)
    wanted_logs, wanted_files = undisturbed.finish()
    assert not [line for log in wanted_logs.values() for line in log if line.endswith(("different", "others"))]

    drained = Run(ferry, nodes, seed, "drained")
    for number in range(ROUNDS - 1):
        drained.begin_round(number)
        if dice.random() < 0.5:
            drained.await_round(number)
        drained.drain_some_node(dice)
        drained.await_round(number)
    drained.begin_round(ROUNDS - 1)
    logs, files = drained.finish()

    for rank in range(RANKS):
        assert logs[rank] == wanted_logs[rank], f"rank {rank}"
    for name in nodes.names:
        assert files[name] == wanted_files[name], name
