"""Drains in waves, with faults between two waves."""

from random import Random

from .common import scenario, some

_GROUPS = {
    "active": 2,
    "per_node": 4,
    "spares": 2,
    "slots": None,
    "traffic": 1,
    "big": 50000,
    "pace": 10000,
    "mb": 8,
    "dirty": 10,
    "ragged": False,
    "own_kernels": False,  # the gate holds every path on FUSE, and so on the records
    "own_directories": True,
    "parting": None,
    "methods": ["waves"],
    "bandwidths": [None, 20, 60],
    "durations": [0.3, 1, 3, 6],
    "features": ["diary", "heritage"],
}


@scenario
def waves(rng: Random) -> dict:
    """Groups with local files in use leave in waves, and are struck or sent on errands between two of them"""
    plan = _GROUPS | {
        "per_node": rng.choice([3, 4, 6]),
        "features": [*_GROUPS["features"], *some(rng, "loud", "windows", "teams", chance=0.2)],
        "wrapper": rng.choice(["none", "none", "tee"]),
        "epilogue": "cut",
        "actors": ["reclaimer", "wave_breaker", *some(rng, "group_mover", "meddler", "signaller", chance=0.3)],
    }
    return plan | {"wrapper": "none"} if "signaller" in plan["actors"] else plan  # the signal would end a shell


@scenario
def wave_weather(rng: Random) -> dict:
    """The same groups, under cuts, resets, pauses and operators who race"""
    actors = some(rng, "pauser", "cutter", "meddler", "mover", "suspender", "usurper")
    return waves(rng) | {"at_once": 2, "actors": ["reclaimer", "group_mover", "ambusher", "errand_boy", *actors]}


@scenario
def free_waves(rng: Random) -> dict:
    """Independent ranks leave in waves, and other orders may part them"""
    return _GROUPS | {
        "own_directories": False,
        "parting": "independent",
        "features": some(rng, "loud", "threads", "children", "teams", "locks", "churn", "decay"),
        "actors": ["reclaimer", "wave_breaker", *some(rng, "mover", "meddler", "pauser", "cutter", chance=0.3)],
    }


@scenario
def full_waves(rng: Random) -> dict:
    """Nodes with a large rank for each CPU are drained with no option, so that ferry chooses the method"""
    return _GROUPS | {
        "active": 1,
        "cpus": 4,
        "mb": 72,
        "dirty": 100,
        "pace": 400000,
        "rates": ["1gbit"],
        "methods": [None],
        "bandwidths": [None],
        "racy": False,
        "seconds": 35,
        "actors": ["reclaimer", *some(rng, "wave_breaker", chance=0.7)],
    }


@scenario
def dying_waves(rng: Random) -> dict:
    """A node leaves in waves while its link flaps, or after the disk with its program has died"""
    actor = rng.choice(["flapper", "flapper", "system_disk_killer"])
    return _GROUPS | {"racy": False, "nobody": True, "actors": [actor, *some(rng, "errand_boy")]}


@scenario
def halfway(rng: Random) -> dict:
    """Between two waves one node dies, or both do, or the job is stopped. What was synced must come home"""
    return _GROUPS | {
        "features": [*_GROUPS["features"], "failing"],
        "node_timeout": 10,
        "seconds": rng.uniform(2, 7),
        "power_off": 0,
        "racy": False,
        "finale": "end_halfway",
        "actors": ["errand_boy", *some(rng, "reclaimer", chance=0.6)],
    }
