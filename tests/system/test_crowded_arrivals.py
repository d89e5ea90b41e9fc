"""A full node's ranks arrive at once, within an ordinary limit on open files."""

import functools
import os

from harness import FERRY, Trial
from harness.ferry import Ferry, Job

# The limit keeps the proportion of 4,096 descriptors to 192 ranks.
RANKS = int(os.environ.get("CROWDED_RANKS", "48"))


def test_ranks_that_arrive_together_need_few_descriptors_each(ferry: Ferry) -> None:
    def start(*arguments: object, **options: object) -> Job:
        return ferry.spawn("prlimit", f"--nofile={RANKS * 4096 // 192}", FERRY, "run", *arguments,
                           kind=functools.partial(Job, ferry.command, ()), **options)

    trial = Trial(ferry, f"-n {RANKS} --local 2 --spares 1 --oversubscribe", settings=["--neighbours", 2],
                  timing=["--rate", 200], start=start)
    moves = trial.job.drain("local0")["moves"]
    assert [move["outcome"] for move in moves] == ["committed"] * RANKS
    trial.finish()
