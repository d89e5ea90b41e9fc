"""Occasions for the clauses of a promise that no other scenario meets."""

from .common import SCENARIOS, scenario, some, wrapper

_LIGHT = dict(active=2, per_node=2, spares=2, traffic=1, big=50000, pace=20000, ragged=False, racy=False, seconds=20,
              own_directories=False, power_off=0)


@scenario
def cancels(rng):
    """Drains are called off in every phase, and a rank then moves onto the node"""
    return dict(_LIGHT, mb=rng.choice([8, 24]), bandwidths=[20, 60], actors=["revoker"],
                features=some(rng, "locks", "windows", "files", "children", chance=0.25))


@scenario
def chorus(rng):
    """One command drains two nodes, whose ranks must freeze together"""
    return dict(_LIGHT, per_node=1, active=3, mb=32, dirty=100, pace=2000, actors=["conductor"])


@scenario
def settlers(rng):
    """An operator crowds a node with --to, beside an empty one"""
    return dict(_LIGHT, slots=None, seconds=5, actors=["settler"])


@scenario
def stupor(rng):
    """A node's health command hangs"""
    return dict(_LIGHT, active=3, slots=None, seconds=5, actors=["plague"],
                options=["--health-command", "test ! -e /run/sick || sleep 1000", "--health-period", "1"])


@scenario
def schism(rng):
    """Two nodes whose ranks talk are parted for good, and nobody drains either"""
    return dict(_LIGHT, active=3, node_timeout=rng.choice([15, 30]), seconds=2, finale="schism", actors=[])


@scenario
def sessions(rng):
    """Messages take communicators that are made from a session again and again"""
    return dict(_LIGHT, mpi=rng.choice(["mpich", "intel", "openmpi5"]), features=["sessions"], racy=True, power_off=0.4,
                mb=rng.choice([1, 18]), actors=["reclaimer", "mover", *some(rng, "ambusher", "cutter")])


@scenario
def giants(rng):
    """Each step has a message of over 2 GiB. It needs 12 GB"""
    return dict(_LIGHT, per_node=1, spares=1, features=["giant"], methods=["stop-and-copy", "pre-copy"],
                bandwidths=[None], seconds=30, actors=["reclaimer"])


@scenario
def heirlooms(rng):
    """Closed files with ACLs and old times travel between disks, while moves are also called off"""
    return dict(_LIGHT, own_directories=True, features=["traits"], mb=rng.choice([1, 18]), racy=True, power_off=0.4,
                actors=["reclaimer", "ambusher", "meddler"])


@scenario
def srun_line(rng):
    """As bindings, with a line for srun"""
    line = ["-c", "2", "--cpu-bind=cores", "--export=ALL,GREETING=hello", "--mpi=pmix"]
    return dict(SCENARIOS["bindings"](rng), subcommand="srun", options=line, ignored="--mpi", actors=["reclaimer"])


@scenario
def medley(rng):
    """As storm, with the kinds of state and request that storm leaves out"""
    features = some(rng, "state", "traits", "passive", "sharing", "files", "children", "locks", "threads", chance=0.45)
    return dict(active=2, per_node=2, spares=2, features=features, at_once=2, mb=rng.choice([1, 18]), traffic=1,
                big=100000, pace=10000, wrapper=rng.choice(["none", wrapper(rng)]), seconds=40, ragged=False,
                own_directories=rng.random() < 0.5 or "sharing" in features,
                actors=["reclaimer", *some(rng, "mover", "meddler", "ambusher", "usurper", "sniper", "owner", "reaper",
                                           "suspender", chance=0.35)])


@scenario
def trespass(rng):
    """Wrappers change the transport, or empty the environment"""
    return dict(_LIGHT, active=1, spares=0, seconds=5, actors=["trespasser"])
