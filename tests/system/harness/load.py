"""The program storms/load on a Cluster or on SshHosts: a job of a chosen size that checks itself."""

import itertools
import time
from pathlib import Path

from .paths import FERRY, program

LOAD = program("storms/load")
START_SECONDS = 90


def notice_options(ferry, period=None):
    """For `ferry run`: a health command that fails on the nodes that give_notice() has named."""
    return ["--health-command", f"test ! -e {ferry.directory}/notice.$FERRY_NODE",
            *(["--health-period", period] if period else [])]


def give_notice(ferry, *names):
    for name in names:
        (ferry.directory / f"notice.{name}").touch()


def _is_load(pid):
    try:
        return Path(f"/proc/{pid}/comm").read_text() == f"{LOAD.name}\n"
    except OSError:
        return False


class Load:
    """Starts, and waits for the first step. `options` are for `ferry run`; SshHosts need --host among them."""

    def __init__(self, hosts, ranks, spares, *options, mib=2, dirty_percent=1, pause_seconds=0.05):
        self._hosts, self._ferry = hosts, hosts.ferry
        self._stop = self._ferry.directory / "stop"
        self._stop.unlink(missing_ok=True)
        self.job = hosts.start(
            "-n", ranks, "--spares", spares, "--bind-to", "none", *options,
            LOAD, "-m", mib, "-d", dirty_percent, "-p", round(pause_seconds * 1e6))
        self.job.wait_for(self.steps, "the first step", START_SECONDS)

    def begin(self, *arguments, on="head"):
        """One of ferry's commands, in the background."""
        return self._ferry.spawn(FERRY, *arguments, "--json", inside=self._hosts.network.inside(on))

    def attach(self):
        """Puts a new launcher in the place of one that has ended."""
        self.job = self._ferry.start(subcommand="attach", inside=self.job.inside)

    def steps(self):
        """The number and the Unix time of each step that the present launcher has printed."""
        lines = map(str.split, self.job.stdout.rpartition("\n")[0].splitlines())
        return [(int(words[1]), float(words[2])) for words in lines if words[:1] == ["STEP"]]

    def longest_stall(self, since):
        """In seconds, of those that ended after that Unix time or still last."""
        times = [ended for _, ended in self.steps()] + [time.time()] * self.job.is_running()
        return max((end - start for start, end in itertools.pairwise(times) if end > since), default=0)

    def wait_for_step(self, timeout):
        now = time.time()
        self.job.wait_for(lambda: any(ended > now for _, ended in self.steps()), "another step", timeout)

    def rank_counts(self):
        """Of each node that has ranks, as the kernel knows them."""
        counts = {name: sum(map(_is_load, self._hosts.network.processes(name))) for name in self._hosts.names}
        return {name: count for name, count in counts.items() if count}

    def finish(self, timeout=90):
        """Ends the job, which must have found no fault and printed its steps in order."""
        self._stop.touch()
        run = self.job.wait(timeout).ok()
        numbers = [number for number, _ in self.steps()]
        assert numbers == sorted(set(numbers))
        assert run.stdout.count("RESULT ok") == 1 and "FAIL" not in run.stderr
        return run
