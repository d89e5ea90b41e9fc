"""Debian's scientific applications give their native results while their nodes are drained in turn."""

import collections
import functools
import random
import re
from pathlib import Path
from typing import Any

import pytest

from applications import APPLICATIONS, ENVIRONMENT
from harness import Cluster

INPUTS = Path(__file__).parent / "inputs"
RANKS, NODES = 4, 4
RUNS_MAX = 30

# "shared": all nodes see one working directory. "scratch": so they do, and temporary files go to
# each node's own disk. "staged": the working directory is on each node's own disk.
CASES = [(name, layout) for name, application in APPLICATIONS.items()
         for layout in ("shared", "scratch", "staged") if layout != "scratch" or application.use_scratch]
USERS = ["nobody", pytest.param("root", marks=pytest.mark.privileged)]


def files_in(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*")
            if path.is_file() and not path.name.startswith(".ferry-stale-")}


class Site:
    """Nodes with a disk each, and an application's input where the layout wants it."""

    def __init__(self, ferry, name, layout):
        self.ferry, self.application, self.layout = ferry, APPLICATIONS[name], layout
        self.input, self.disk = (ferry.make_directory(ferry.root / each) for each in ("input", "disk"))
        self.directory = self.disk if layout == "staged" else ferry.make_directory(ferry.root / "shared")
        script = [f"cp -r {INPUTS / name.partition('-')[0]}/. .", self.application.preparation,
                  self.application.use_scratch if layout == "scratch" else "true"]
        ferry.execute("sh", "-ec", "; ".join(script), cwd=self.input,
                      env={**ENVIRONMENT, "SCRATCH": str(self.disk)}).ok()
        self.hosts = ferry.own(Cluster(ferry, NODES, slots=RANKS, private_directory=self.disk))

    def reset(self, directory, host="head", is_spare=False):
        """Leaves nothing there but the input, if that is the working directory. A spare gets no input."""
        has_input = directory == self.directory and not is_spare
        script = "find . -mindepth 1 -delete" + (f"; cp -r {self.input}/. ." if has_input else "")
        self.ferry.execute("sh", "-ec", script, cwd=directory, inside=self.hosts.network.inside(host)).ok()

    def replace_disk(self, job: Any, host: str) -> None:
        """Not once the job has ended: its results may be on that disk by then. None come while the agent is paused."""
        answer = job.ferry("status", "--json")
        self.hosts.pause(host)
        if answer.status == 0 and any(Path(f"/proc/{rank['pid']}").exists() for rank in answer.json()["ranks"]):
            self.reset(self.disk, host, is_spare=True)
        self.hosts.resume(host)

    def native_results(self):
        self.reset(self.directory)
        run = self.ferry.mpirun("-n", RANKS, *self.application.command.split(), cwd=self.directory,
                                env=ENVIRONMENT, timeout=900).ok()
        return self.application.results(run.stdout, files_in(self.directory))

    def start(self, nodes):
        self.reset(self.directory)
        for index, host in enumerate(self.hosts.names):
            self.reset(self.disk, host, is_spare=index >= nodes)
        return self.hosts.start("-n", RANKS, "--spares", NODES - nodes, "--ppn", RANKS // nodes,
                                *["--independent-ranks"] * (self.layout == "shared"),
                                *self.application.command.split(), cwd=self.directory, env=ENVIRONMENT)

    def disk_of(self, host):
        return Path(f"/proc/{self.hosts.network.hosts[host].pid}/root{self.disk}")

    def needs_one_disk(self):
        return self.layout == "staged" and self.application.shared_file

    def output_files(self):
        """As a job script would gather them. No two nodes may have different new versions of a file."""
        if self.layout != "staged":
            return files_in(self.directory)
        staged, new = files_in(self.input), {}
        for name in self.hosts.names:
            for path, contents in files_in(self.disk_of(name)).items():
                if contents != staged.get(path):
                    assert new.setdefault(path, contents) == contents, f"{name} has another {path}"
        return {**staged, **new}


class Drainer:
    """Drains nodes and moves single ranks until the job ends, and keeps all that ferry objects to."""

    def __init__(self, site, seed):
        self.site, self.random = site, random.Random(seed)
        self.tally = dict.fromkeys(["runs", "drains", "drains onto ranks", "moves", "warnings", "refusals",
                                    "kept together"], 0)
        self.moves = dict.fromkeys(range(RANKS), 0)
        self.objections = collections.Counter()

    def run(self):
        """The job starts on two nodes and on one in turn."""
        nodes = 1 if self.site.needs_one_disk() else 2 - self.tally["runs"] % 2
        job = self.site.start(nodes).wait_running()
        self.tally["runs"] += 1
        while (answer := job.ferry("status", "--json")).status == 0:
            status = answer.json()
            self.objections.update(f"status: {rank['obstacle']}" for rank in status["ranks"]
                                   if rank["obstacle"])
            if occupied := [node for node in status["nodes"] if node["ranks"]]:
                node, *others = self.random.sample(occupied, len(occupied))
                orders = [self.drain, self.move]
                if others and self.site.layout == "shared":
                    orders.append(functools.partial(self.drain, onto=others[0]["name"]))
                self.random.choice(orders)(job, node)
        finished = job.wait()
        self.objections.update(line for line in finished.stderr.splitlines() if "cannot move" in line)
        return finished

    def move(self, job, node):
        """Parts and joins ranks, which may be refused only if they write to local disks."""
        others = [name for name in self.site.hosts.names if name != node["name"]]
        self.order(job, "move", self.random.choice(node["ranks"]), "--to", self.random.choice(others))

    def drain(self, job, node, onto=None):
        """To a spare, or `onto` a node with ranks. Half of the drained nodes come back with a new disk."""
        if self.order(job, "drain", node["name"], *(["--to", onto] if onto else [])) == len(node["ranks"]):
            self.tally["drains onto ranks" if onto else "drains"] += 1
            if self.random.random() < 0.5:
                self.site.replace_disk(job, node["name"])
        job.ferry("undrain", node["name"])

    def order(self, job, *words):
        """Gives the number of ranks that have moved. Only the job's end excuses a failure."""
        answer = job.ferry(*words, "--json")
        moves = answer.json().get("moves", []) if answer.stdout else []
        committed = [move for move in moves if move["outcome"] == "committed"]
        for move in committed:
            self.moves[move["rank"]] += 1
            self.tally["moves"] += 1
            if move["warning"]:
                self.tally["warnings"] += 1
                self.tally["last warning"] = move["warning"]
        reasons = [move["reason"] for move in moves if move not in committed]
        if answer.status != 0 and not reasons:
            reasons = [answer.stderr]
        for reason in reasons:
            if words[0] == "move" and self.site.layout != "shared" and "--accept local-" in reason:
                self.tally["kept together"] += 1
            elif not is_due_to_the_end(job, reason):
                self.tally["refusals"] += 1
                self.objections[reason] += 1
        return len(committed)


def is_due_to_the_end(job, reason):
    if re.search("rank exited|has exited|job is ending", reason):
        return True
    answer = job.ferry("status", "--json")
    has_ended = answer.status != 0 or answer.json()["state"] != "running"
    return has_ended and re.search("cannot reach|no job is running|is not running", reason)


@pytest.mark.parametrize("user", USERS)
@pytest.mark.parametrize("name, layout", CASES)
def test_native_results_and_no_refusal(ferry, request, record_property, name, layout, user):
    assert ferry.execute("whoami").ok().stdout.strip() == user, f"{user} cannot run {ferry.program}"
    site = Site(ferry, name, layout)
    expected = site.native_results()
    drainer = Drainer(site, request.config.getoption("seed"))
    record_property("tally", drainer.tally)
    while drainer.tally["runs"] < 2 or min(drainer.moves.values()) < request.config.getoption("moves"):
        assert drainer.tally["runs"] < RUNS_MAX, f"too few moves of each rank: {drainer.moves}"
        finished = drainer.run()
        assert not drainer.objections, drainer.objections
        assert site.application.results(finished.ok().stdout, site.output_files()) == expected
