"""Transfers of many ranks, shared windows, rolls, and replaced and patched nodes."""

from random import Random

from .common import scenario, some, weather

_GROUPS = {"active": 2, "traffic": 1, "big": 50000, "pace": 10000, "slots": None, "parting": None}


def _site(rng: Random) -> dict:
    """Nodes whose reboots ferry can see, and that come back with another C library."""
    ssh, local = rng.random() < 0.5, rng.random() < 0.5
    features = ["library", *some(rng, "tables", "loud"), *["heritage", "files"] * local]
    return _GROUPS | {
        "per_node": rng.choice([2, 3]),
        "spares": rng.choice([1, 2]),
        "ssh": ssh,
        "nobody": not ssh and rng.random() < 0.6,
        "own_kernels": True,
        "own_directories": local,
        "ragged": False,
        "nudges": 0,
        "features": features,
    }


@scenario
def convoys(rng: Random) -> dict:
    """Transfers of many ranks, whose ends are struck in every phase"""
    return _GROUPS | {
        "per_node": rng.choice([10, 16]),
        "spares": 2,
        "pace": 100000,
        "parting": rng.choice([None, None, "accepted"]),
        "own_directories": False,
        "features": some(rng, "tables", "locks", "children", "library"),
        "actors": ["reclaimer", "group_mover", "ambusher", *some(rng, "reaper", "meddler", "cutter")],
    }


@scenario
def tables(rng: Random) -> dict:
    """Each group shares a window, and uses it outside MPI too"""
    return _GROUPS | {
        "per_node": rng.choice([2, 3, 4]),
        "spares": rng.choice([1, 2]),
        "mb": rng.choice([1, 18]),
        "features": ["tables", *some(rng, "windows", "threads", "children", chance=0.25)],
        "actors": ["reclaimer", "group_mover", *weather(rng), *some(rng, "sniper", "reaper", chance=0.25)],
    }


@scenario
def reunions(rng: Random) -> dict:
    """Shared windows come and go, while operators part the groups"""
    return tables(rng) | {
        "parting": "accepted",
        "own_directories": False,
        "features": ["tables", "fleeting"],
        "actors": ["mover", "mover", "reclaimer", *some(rng, "pauser", "cutter", "ambusher")],
    }


@scenario
def rolls(rng: Random) -> dict:
    """Every node is patched and rebooted by a roll that is killed and repeated, while others move ranks"""
    return _site(rng) | {"actors": ["roller", "group_mover", *some(rng, "pauser", "cutter", "ambusher")]}


@scenario
def successions(rng: Random) -> dict:
    """New machines, with another C library, take the places of drained ones"""
    return _site(rng) | {"actors": ["replacer", *some(rng, "pauser", "cutter", "ambusher")]}


@scenario
def daemons(_rng: Random) -> dict:
    """Drains of nodes on which a daemon writes to /var/log"""
    return _GROUPS | {
        "per_node": 2,
        "spares": 1,
        "racy": False,
        "ragged": False,
        "power_off": 0,
        "seconds": 12,
        "finale": "drain_each",
        "actors": ["reclaimer", "syslog"],
    }
