"""A job that runs until told to stop, while its steps are timed on rank 0, which stays put."""

import os
import re
import time
from pathlib import Path

import progress
from testbed import LONGEST_RUN_SECONDS

# How long to wait for the rate to come back, and how far back the undisturbed step is taken from.
MOST_SPELLS = 3
# A reference that is slower than the job's best by more than this would flatter the next drain.
STEADY_TOLERANCE = 1.02


class WatchedJob:
    """Its ranks move from the nodes `sources` to `destinations`, and then back."""

    def __init__(self, testbed, row, command, settings):
        self._times, self._stop = (testbed.ferry.directory / name for name in ("times", "stop"))
        self._ends, self._bytes_read, self._clock_offset = [], 0, None
        self._times.write_text("")
        testbed.ferry.give(self._times)
        self._stop.unlink(missing_ok=True)
        self._method = testbed.method_options(row.method or settings.method)
        nodes, names = row.nodes, testbed.cluster.names
        self.sources, self.destinations = names[1:1 + nodes.drained], names[1 + nodes.drained:]
        self.job = testbed.cluster.start("-n", nodes.ranks, "--spares", nodes.drained, *os.environ.get("TRIAL_RUN", "").split(), *testbed.with_open_log(command),
                                         "--until", self._stop, "--step-times", self._times)
        self.job.wait_running()
        self._warm_up(row.tuning_steps, settings.seconds)

    def _warm_up(self, tuning_steps, quiet_seconds):
        self._wait_for_steps(2 + tuning_steps)
        time.sleep(quiet_seconds / 2)
        self._quiet_since = self.ends()[-1]
        step = progress.mean_step(self._ends, self._ends[tuning_steps], self._quiet_since)
        self._spell_steps = max(progress.stretch_steps(step), round(quiet_seconds / step))
        self.watch()
        self.first_step = self._best_step = self._latest_step()

    def ends(self):
        """When each step so far ended."""
        with self._times.open() as file:
            file.seek(self._bytes_read)
            whole_lines = file.read().rpartition("\n")[0]
        if whole_lines:
            self._bytes_read += len(whole_lines) + 1
            times = [float(line.split()[1]) for line in whole_lines.split("\n") if line]
            self._ends += self._on_real_time_clock(times)
        return self._ends

    def _on_real_time_clock(self, times):
        """LAMMPS counts from the start of its run, and writes each line at once."""
        if times and self._clock_offset is None:
            offset = self._times.stat().st_mtime - times[-1]
            self._clock_offset = offset if offset > LONGEST_RUN_SECONDS else 0
        return [each + self._clock_offset for each in times]

    def _wait_for_steps(self, count):
        enough = len(self.ends()) + count
        self.job.wait_for(lambda: len(self.ends()) > enough, "more steps")
        return self._ends[-1]

    def watch(self):
        """Leaves the job alone for a spell, which is long enough to judge its rate by."""
        return self._wait_for_steps(self._spell_steps)

    def _latest_step(self):
        recent = self.ends()[-MOST_SPELLS * self._spell_steps:]
        return progress.usual_step(self._ends, max(self._quiet_since, recent[0]), recent[-1])

    def undisturbed_step(self):
        """Of the latest steps that nothing disturbed. It first waits for a slow spell to pass."""
        for _ in range(MOST_SPELLS):
            if self._latest_step() <= STEADY_TOLERANCE * self._best_step:
                break
            self.watch()
        step = self._latest_step()
        # If the job stays slower, that is its pace from now on.
        self._best_step = step if step > STEADY_TOLERANCE * self._best_step else min(step, self._best_step)
        return step

    def watch_until_back(self, returned, undisturbed_step, was_disturbed):
        """Returns the time until which it watched."""
        def back():
            return progress.step_when_back(self._ends, returned, self._ends[-1], undisturbed_step)
        enough = len(self.ends()) + MOST_SPELLS * self._spell_steps
        self.watch()
        while back() is None and len(self._ends) <= enough:
            self._wait_for_steps(0)
        if was_disturbed:
            self._quiet_since = self._ends[back() or -self._spell_steps - 1]
        return self._ends[-1]

    def operate(self, *arguments):
        return self.job.ferry(*arguments, "--to", ",".join(self.destinations), *self._method,
                              "--json", timeout=LONGEST_RUN_SECONDS)

    def drain(self):
        return self.operate("drain", *self.sources)

    def turn_round(self):
        self.sources, self.destinations = self.destinations, self.sources

    def anonymous_bytes(self, node):
        pids = (rank["pid"] for rank in self.job.status()["ranks"] if rank["node"] == node)
        statuses = (Path(f"/proc/{pid}/status").read_text() for pid in pids)
        return sum(1024 * int(re.search(r"RssAnon:\s*(\d+)", status)[1]) for status in statuses)

    def finish(self):
        self._stop.touch()
        return self.job.wait().ok()
