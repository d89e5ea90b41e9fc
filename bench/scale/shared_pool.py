#!/usr/bin/python3
"""Jobs on stand-in nodes have no spares, and borrow from one pool of free nodes.

A node that a job gives back returns to the pool at once, under a new name. A few jobs are drained
far more often than the rest. Each job checks its own messages and memory.
"""

import argparse
import contextlib
import random
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))
from harness import SOURCE, Ferry, wait_until  # noqa: E402
from harness.load import LOAD  # noqa: E402

POOL = SOURCE / "examples/host-pool/pool"
DRAIN_SECONDS_MAX = 300
LAUNCHES_AT_ONCE = 8


class Tenant:
    """A job with a home of its own, as if of another user. It is drained by one command at a time."""

    def __init__(self, ferry: Ferry, pool: Path, nodes: int) -> None:
        self._ferry, self._turn = ferry, threading.Lock()
        self._job = ferry.start(
            "-n", nodes, "--local", nodes, "--bind-to", "none", "--borrow-command", f"{POOL} borrow {pool}",
            "--release-command", f"FERRY_NODE=m$$-$(date +%s%N) {POOL} release {pool}",
            LOAD, "-m", 1, "-d", 10, "-p", 500_000).wait_running()

    def drain(self, count: int) -> float:
        """Replaces that many of its nodes, and returns the seconds that this took."""
        with self._turn:
            names = random.sample([rank["node"] for rank in self._job.status()["ranks"]], count)
            began = time.monotonic()
            self._job.ferry("drain", *names, timeout=DRAIN_SECONDS_MAX).ok()
            return time.monotonic() - began

    def finish(self) -> None:
        names = [rank["node"] for rank in self._job.status()["ranks"]]
        assert len(set(names)) == len(names), f"ranks share a node: {names}"
        (self._ferry.directory / "stop").touch()
        assert self._job.wait().ok().stdout.count("RESULT ok") == 1


def measure(settings: argparse.Namespace, ferries: list[Ferry]) -> None:
    pool = ferries[0].directory / "free"
    pool.write_text("".join(f"free{index}\n" for index in range(settings.free)))
    ferries[0].give(pool)

    def await_full_pool() -> None:
        wait_until(lambda: len(pool.read_text().split()) == settings.free, "every drained node to be given back")

    with ThreadPoolExecutor(LAUNCHES_AT_ONCE) as threads:
        tenants = list(threads.map(lambda ferry: Tenant(ferry, pool, settings.nodes), ferries))
    began = time.monotonic()
    chosen = random.choices(tenants, [1 / (10 + index) for index in range(len(tenants))], k=settings.drains)
    with ThreadPoolExecutor(settings.at_once) as threads:
        seconds = sorted(threads.map(lambda tenant: tenant.drain(1), chosen))
    if seconds:
        print(f"{len(seconds)} drains in {time.monotonic() - began:.0f} s: median {statistics.median(seconds):.1f} s, "
              f"99% within {seconds[len(seconds) * 99 // 100]:.1f} s, worst {seconds[-1]:.1f} s", flush=True)
    await_full_pool()
    for _ in range(settings.turnovers):
        print(f"all {settings.nodes} nodes of one job replaced in {tenants[0].drain(settings.nodes):.1f} s", flush=True)
        await_full_pool()
    with ThreadPoolExecutor(LAUNCHES_AT_ONCE) as threads:
        list(threads.map(Tenant.finish, tenants))
    print(f"all {len(tenants)} jobs ended right, and the pool has its {settings.free} nodes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--nodes", type=int, default=10, help="of each job")
    parser.add_argument("--free", type=int, default=20, help="nodes in the pool")
    parser.add_argument("--drains", type=int, default=1000)
    parser.add_argument("--at-once", type=int, default=40, help="commands")
    parser.add_argument("--turnovers", type=int, default=1, help="times that one command then replaces a whole job")
    parser.add_argument("--logs", type=Path, help="keep each job's logs in this directory")
    settings = parser.parse_args()
    with contextlib.ExitStack() as stack:
        ferries = [stack.enter_context(Ferry()) for _ in range(settings.jobs)]
        try:
            measure(settings, ferries)
        finally:
            for index, ferry in enumerate(ferries if settings.logs else []):
                ferry.keep_logs(settings.logs / str(index))


if __name__ == "__main__":
    main()
