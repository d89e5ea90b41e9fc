"""The clocks of a rank that moves to another kernel."""

import time
from collections.abc import Callable
from pathlib import Path

from harness import FERRY, Cluster, Ferry, example
from harness.hold_points import HoldPoints

DELAY_SECONDS = 3


def test_a_slow_preparation_does_not_set_the_clocks_back(ferry: Ferry, cluster: Callable[..., Cluster]) -> None:
    """The frozen rank would have to wait until its clocks had caught up. Both hosts have one clock."""
    holds = HoldPoints(ferry)
    hosts = cluster(2, agent_env=holds.environment, private_directory=Path("/run"))
    hosts.network.renew_boot_id("host1")
    hosts.restart("host1")
    job = hosts.start("-n", 2, "--spares", 1, "--same-everywhere", "/",
                      example("traffic"), "--rate", 100, "--until", "stop").wait_running()
    holds.arm("destination.prepare")
    command = ferry.spawn(FERRY, "drain", "host0", inside=job.inside)
    holds.wait("destination.prepare")
    time.sleep(DELAY_SECONDS)
    holds.release("destination.prepare")
    command.wait().ok()
    offsets = hosts.network.hosts["host1"].shell(f"cat /proc/{job.rank(0)['pid']}/timens_offsets")
    _, seconds, nanoseconds = next(line for line in offsets.splitlines() if "boottime" in line).split()
    assert -DELAY_SECONDS < int(seconds) + int(nanoseconds) / 1e9 < 0
    (ferry.directory / "stop").touch()
    job.wait().ok()
