"""A job that runs until told to stop, while its steps are timed on rank 0, which stays put."""

import time

import progress
from testbed import LONGEST_RUN_SECONDS, Layout, reported

RANKS_PER_NODE = 4
LAYOUT = Layout(ranks=2 * RANKS_PER_NODE, nodes=2)


class WatchedJob:
    """Its ranks fill host0 and host1. They move from `source` to `destination`, and then back."""

    def __init__(self, testbed, command, quiet_seconds):
        self._testbed, self._command, self._quiet_seconds = testbed, command, quiet_seconds
        self._times, self._stop = (testbed.ferry.folder / name for name in ("times", "stop"))
        self._ends, self._bytes_read = [], 0
        self._times.write_text("")
        self._stop.unlink(missing_ok=True)
        self.source, self.destination = "host1", "host2"
        self.job = testbed.cluster.start("-n", LAYOUT.ranks, "--spares", 1, *command,
                                         "--until", self._stop, "--step-times", self._times)
        self.job.wait_running()
        self.watch()  # to warm up
        self.undisturbed_step = progress.mean_step(self._ends, time.time(), self.watch(spells=2))

    def ends(self):
        """When each step so far ended."""
        with self._times.open() as file:
            file.seek(self._bytes_read)
            whole_lines = file.read().rpartition("\n")[0]
        if whole_lines:
            self._bytes_read += len(whole_lines) + 1
            self._ends += (float(line.split()[1]) for line in whole_lines.split("\n"))
        return self._ends

    def watch(self, spells=1):
        """Leaves the job alone for long enough to judge its rate. Returns the time then."""
        enough_steps = len(self.ends()) + 2 * progress.STRETCH_STEPS * spells
        time.sleep(self._quiet_seconds * spells)
        self.job.wait_for(lambda: len(self.ends()) > enough_steps, "more steps")
        return self._ends[-1]

    def operate(self, *arguments):
        return self.job.ferry(*arguments, "--to", self.destination, "--json",
                              timeout=LONGEST_RUN_SECONDS)

    def turn_round(self):
        self.source, self.destination = self.destination, self.source

    def finish(self):
        """Checks the result against an undisturbed run on plain mpirun."""
        self._stop.touch()
        run = self.job.wait().ok()
        reference = self._testbed.run("mpirun", LAYOUT, *self._command,
                                      "--steps", reported(run, "steps"))
        assert reported(run, "digest") == reported(reference, "digest"), "the digest is wrong"
