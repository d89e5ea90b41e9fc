"""A job whose stand-in nodes are full of small ranks with 26 neighbours each, and have one spare."""

import functools

from .cluster import Cluster
from .ferry import Ferry
from .trial import Trial

LOCK_EACH = ["sh", "-c", 'exec 7>"lock.$FERRY_RANK"; flock -x 7; exec "$@"', "sh"]


def start_full_nodes(ferry: Ferry, nodes: int, ranks_per_node: int, *, locks: bool = False,
                     descriptors: int | None = None, messages_per_second: int = 260,
                     hosts: Cluster | None = None) -> Trial:
    """With `locks`, each rank holds an exclusive lock on a file of its own. `descriptors` is a hard limit.

    `hosts` take the place of the stand-in nodes.
    """
    stand_ins = "" if hosts else f"--local {nodes + 1} --slots {ranks_per_node}"
    layout = f"-n {nodes * ranks_per_node} {stand_ins} --spares 1 --bind-to none"
    limit = ["prlimit", f"--nofile={descriptors}"] if descriptors else []
    return Trial(ferry, layout, settings=["--neighbours", 26, "--state", "1M", "--rewrite", 0.001],
                 timing=["--rate", messages_per_second], wrapper=LOCK_EACH if locks else (),
                 start=hosts.start if hosts else functools.partial(ferry.start, inside=limit))
