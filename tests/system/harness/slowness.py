"""Stand-in nodes with a core each, and hogs to take it from them."""

import contextlib
import itertools
import os

from .paths import program
from .processes import family_of, of_those_left, threads_of


def _pin_family(pid: int, core: int) -> None:
    threads = itertools.chain(*of_those_left(threads_of, family_of(pid)))
    of_those_left(lambda thread: os.sched_setaffinity(thread, {core}), threads)


@contextlib.contextmanager
def busy_loops(ferry, cores, command=("sh", "-c", "while :; do :; done")):
    """One on each core, as often as it is named."""
    loops = [ferry.spawn("taskset", "--cpu-list", core, *command) for core in cores]
    try:
        yield
    finally:
        for loop in loops:
            loop.process.kill()
            loop.wait()


class UnevenJob:
    """The program `uneven`. `start` and `command` are those of a Cluster, or of the Ferry itself."""

    def __init__(self, ferry, start, command, *options, work):
        self._ferry = ferry
        self.command = command
        self.job = start(*options, program("health/uneven"), *work)
        self.job.wait_for(self.step_ends, "the first step")

    def events(self, *kinds):
        events = self.command("history", "--json").ok().json()["events"]
        return [event for event in events if event["event"] in kinds]

    def step_ends(self):
        return [float(line) for line in self.job.stdout.split("\n")[:-1]]

    def finish(self):
        (self._ferry.directory / "stop").touch()
        return self.job.wait().ok()


class PinnedJob(UnevenJob):
    """One rank on each stand-in node but the spares."""

    def __init__(self, ferry, cores, spares, *options, work=(0.01,)):
        super().__init__(ferry, ferry.start, lambda *arguments: self.job.ferry(*arguments),
                         "--local", len(cores), "--spares", spares, "-n", len(cores) - spares,
                         "--bind-to", "none", *options, work=work)
        self.cores = {f"local{index}": core for index, core in enumerate(cores)}
        for node in self.job.wait_running().status()["nodes"]:
            _pin_family(node["pid"], self.cores[node["name"]])

    def hogs(self, node, count):
        return busy_loops(self._ferry, [self.cores[node]] * count)
