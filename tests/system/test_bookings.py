"""A destination promises its memory once, and counts it once."""

import re
from pathlib import Path

from harness import HoldPoints, Trial

STATE_BYTES = 32 << 20


def anonymous_bytes(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def test_memory_that_is_allocated_ahead_counts_once(ferry, cluster):
    """The destination's control group is a stand-in, with room for two ranks and a half."""
    holds = HoldPoints(ferry)
    hosts = cluster(4, agent_env=holds.environment)
    trial = Trial(ferry, "-n 3 --spares 1", settings=["--state", STATE_BYTES, "--rewrite", 1],
                  start=hosts.start, holds=holds)
    limit = anonymous_bytes(trial.job.rank(0)["pid"]) * 5 // 2
    destination = hosts.network.hosts["host3"]
    hosts.network.make_private("host3", "/sys/fs/cgroup")
    destination.shell(f"echo {limit} > /sys/fs/cgroup/memory.max")

    holds.arm("source.flush")
    first = trial.begin("move", 0, "--to", "host3")
    holds.wait("source.flush")
    used = max(map(anonymous_bytes, hosts.network.processes("host3")))
    assert used > STATE_BYTES * 3 // 4
    destination.shell(f"echo {used} > /sys/fs/cgroup/memory.current")
    holds.arm("destination.copy")
    second = trial.begin("move", 1, "--to", "host3")
    second.wait_for(lambda: (ferry.root / "holds/destination.copy.held").exists(), "a second booking")
    assert "too little memory" in trial.begin("move", 2, "--to", "host3").wait().stdout

    for point, move in ("source.flush", first), ("destination.copy", second):
        holds.release(point)
        move.wait().ok()
    trial.finish()
