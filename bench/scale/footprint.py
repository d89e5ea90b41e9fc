#!/usr/bin/python3
"""What a process costs. As a command, `footprint.py PID` logs that until the process ends."""

import json
import os
import re
import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 3


def sample(pid):
    process_cpu_clock = (~pid << 3) | 2  # what clock_getcpuclockid() gives
    status = Path(f"/proc/{pid}/status").read_text()
    return {"time": round(time.time(), 3), "cpu": round(time.clock_gettime(process_cpu_clock), 5),
            "bytes": 1024 * int(re.search(r"VmRSS:\s*(\d+)|$", status)[1] or 0),
            "fds": len(os.listdir(f"/proc/{pid}/fd"))}


def largest(samples):
    samples = list(samples)
    return {key: max(each[key] for each in samples) for key in ("bytes", "fds")}


def summary(samples):
    """The mean share of a core, and the most memory and descriptors."""
    first, last = samples[0], samples[-1]
    return {"core_share": (last["cpu"] - first["cpu"]) / (last["time"] - first["time"]),
            **largest(samples)}


def read_log(path, start, stop):
    samples = map(json.loads, Path(path).read_text().rpartition("\n")[0].splitlines())
    return [each for each in samples if start <= each["time"] <= stop]


if __name__ == "__main__":
    try:
        while True:
            print(json.dumps(sample(int(sys.argv[1])), separators=(",", ":")), flush=True)
            time.sleep(INTERVAL_SECONDS)
    except OSError:
        pass  # it has ended
