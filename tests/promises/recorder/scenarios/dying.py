"""Nodes that are drained because they fail."""

from .common import scenario, some


def _job(rng, actor, **more):
    return dict(dict(active=2, per_node=2, spares=2, ragged=False, racy=False, traffic=2, mb=rng.choice([8, 24]),
                     features=some(rng, "loud", "windows", "threads", chance=0.3), actors=[actor]), **more)


@scenario
def flaps(rng):
    """A node's link is down again and again while it is drained"""
    return _job(rng, "flapper", mb=24)


@scenario
def dimms(rng):
    """Every rank has pages with memory errors"""
    return _job(rng, "reclaimer", features=["decay", *some(rng, "loud", "threads")], bandwidths=[None, 200])


@scenario
def bare(rng):
    """The disks with the program and its library die, and their nodes are drained"""
    return _job(rng, "system_disk_killer", language=rng.choice(["c", "fortran"]), nobody=True, features=["loud"])
