"""How much of this process's CPUs has just been idle. A CPU that waits for a disk counts as busy."""

import collections
import os
import time
from pathlib import Path

WINDOW_SECONDS = 0.5


class IdleCpus:
    def __init__(self):
        self._names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
        self._samples = collections.deque([self._take_sample()])

    def _take_sample(self):
        rows = map(str.split, Path("/proc/stat").read_text().splitlines())
        ticks = sum(int(row[4]) for row in rows if row[0] in self._names)
        return time.monotonic(), ticks / os.sysconf("SC_CLK_TCK")

    def measure_share(self):
        self._samples.append(self._take_sample())
        now, idle_seconds = self._samples[-1]
        while self._samples[1][0] < now - WINDOW_SECONDS:
            self._samples.popleft()
        then, idle_seconds_then = self._samples[0]
        return (idle_seconds - idle_seconds_then) / (max(now - then, WINDOW_SECONDS) * len(self._names))
