#!/usr/bin/python3
"""Compares what a job loses to the drain of one node, and to that of many at once. Needs root.

The nodes are network namespaces with slow links, so that the links limit the copies and the shared
cores do not. The links of the drained nodes differ, and the node that goes alone has the slowest.
"""

import argparse
import itertools
import random
import statistics
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))
from harness import Ferry  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.load import Load  # noqa: E402

STAYING_NODES = 8
SETTLE_SECONDS = 5
# A step that is this much longer than usual counts as a stall.
STALL_SECONDS = 0.5


def step_lengths(load: Load, since: float) -> list[float]:
    return [end - start for (_, start), (_, end) in itertools.pairwise(load.steps()) if end > since]


def drain(load: Load, names: list[str], options: list[str]) -> float:
    """Prints what the drain took, and returns the seconds of progress that the job has lost."""
    time.sleep(SETTLE_SECONDS)
    began = time.time()
    usual = statistics.median(step_lengths(load, began - SETTLE_SECONDS))
    load.begin("drain", *options, *names).wait(600).ok()
    seconds = time.time() - began
    load.wait_for_step(60)
    delays = [length - usual for length in step_lengths(load, began)]
    stalls = [round(delay, 1) for delay in delays if delay > STALL_SECONDS]
    print(f"{len(names)} drained in {seconds:.1f} s; lost {sum(delays):.1f} s; stalls of {stalls} s", flush=True)
    return sum(delays)


def measure(settings: argparse.Namespace, ferry: Ferry) -> None:
    leaving = settings.drains + 1
    hosts = ferry.own(Cluster(ferry, 2 * leaving + STAYING_NODES, slots=settings.ranks_per_node))
    dice = random.Random(settings.seed)
    names = dice.sample(hosts.names[:leaving + STAYING_NODES], leaving)
    hosts.network.cap_links(hosts.names, f"{settings.mbit}mbit")
    for index, name in enumerate(names):
        slowness = settings.spread ** (1 if index < 2 else dice.random() ** 2)
        hosts.network.cap_links([name], f"{settings.mbit / slowness:.2f}mbit")
    load = Load(hosts, settings.ranks_per_node * (leaving + STAYING_NODES), leaving,
                mib=settings.mib, dirty_percent=settings.dirty, pause_seconds=settings.pause)
    options = settings.options.split()
    one, many = drain(load, names[:1], options), drain(load, names[1:], options)
    load.finish()
    logs = [path.read_text() for path in ferry.home.glob("logs/host*.log")]
    print(f"{sum('not waiting any longer' in log for log in logs)} nodes gave up waiting; "
          f"{sum('drain: replay of ranks' in log for log in logs)} chose twins")
    print(f"many lost {many / one:.2f} times what one did")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--drains", type=int, default=100)
    parser.add_argument("--options", default="", help="for `ferry drain`, as in --options='--deadline 120'")
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--mib", type=int, default=20, help="of state in each rank")
    parser.add_argument("--dirty", type=int, default=100, help="percent of the state that a step rewrites")
    parser.add_argument("--pause", type=float, default=0.4, help="seconds between steps")
    parser.add_argument("--mbit", type=float, default=40, help="of the fastest link")
    parser.add_argument("--spread", type=float, default=3, help="the fastest link over the slowest")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--logs", type=Path, help="keep the agents' logs in this directory")
    settings = parser.parse_args()
    with Ferry() as ferry:
        try:
            measure(settings, ferry)
        finally:
            if settings.logs:
                ferry.keep_logs(settings.logs)


if __name__ == "__main__":
    main()
