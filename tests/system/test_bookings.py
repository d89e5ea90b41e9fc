"""A destination promises its memory once, and counts it once."""

import os
import re
from pathlib import Path

from harness import FERRY, HoldPoints, Trial, program

STATE_BYTES = 32 << 20
STREAM_BYTES = 12 << 20  # that each arrival books for its copy


def anonymous_bytes(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def test_memory_that_is_allocated_ahead_counts_once(ferry, cluster):
    """The destination's control group is a stand-in, with room for two arrivals and a half."""
    holds = HoldPoints(ferry)
    hosts = cluster(4, agent_env=holds.environment)
    trial = Trial(ferry, "-n 3 --spares 1", settings=["--state", STATE_BYTES, "--rewrite", 1],
                  start=hosts.start, holds=holds)
    limit = (anonymous_bytes(trial.job.rank(0)["pid"]) + STREAM_BYTES) * 5 // 2
    destination = hosts.network.hosts["host3"]
    hosts.network.make_private("host3", "/sys/fs/cgroup")
    destination.shell(f"echo {limit} > /sys/fs/cgroup/memory.max")

    holds.arm("source.flush")
    first = trial.begin("move", 0, "--to", "host3", "--method", "pre-copy")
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


def test_files_on_tmpfs_count_as_memory_when_booked_and_again_when_they_arrive(ferry, cluster):
    """The destination's control group is a stand-in, with room for the rank and 24 MiB."""
    holds = HoldPoints(ferry)
    hosts = cluster(2, agent_env=holds.environment)
    hosts.network.make_private("host1", ferry.temporary)
    hosts.network.make_private("host1", "/sys/fs/cgroup")
    job = hosts.start("-n", 1, "--spares", 1, "sh", "-c", 'touch $FERRY_SCRATCH/file; exec "$@"', "sh",
                      program("launch/ends"), "never").wait_running()
    pid = job.rank(0)["pid"]
    limit = anonymous_bytes(pid) + (24 << 20)
    hosts.network.hosts["host1"].shell(f"echo {limit} > /sys/fs/cgroup/memory.max")
    file = Path(f"/proc/{pid}/root/var/local/ferry-tmp/0/file")

    file.write_bytes(bytes(limit))
    assert "files on tmpfs" in job.ferry("move", "--dry-run", 0, "--to", "host1").stderr

    file.write_bytes(b"")
    holds.arm("source.freeze")
    move = ferry.spawn(FERRY, "move", 0, "--to", "host1", inside=job.inside)
    holds.wait("source.freeze")
    file.write_bytes(bytes(2 * limit))
    holds.release("source.freeze")
    assert "its files in memory need" in move.wait().stderr

    file.write_bytes(bytes(8 << 20))
    os.truncate(file, 100 * limit)
    job.move([0], "host1")
    (ferry.directory / "stop").touch()
    job.wait().ok()
