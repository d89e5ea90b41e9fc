"""Collectives in shared memory, relayed links, clean memory, snapshots without room, and root's commands."""

from random import Random

from ..programs import COUNTER
from . import endurance
from .common import scenario, some, weather

_COUNTED = ["-x", f"LD_PRELOAD={COUNTER}"]
_LOGGING_TRUNKS = {"FERRY_LOG": "debug"}
_PAGES = ["areas", "childless", "pipeless"]


@scenario
def teams(rng: Random) -> dict:
    """Ranks are nearly always within a collective, while they move alone or together"""
    return {
        "active": rng.choice([1, 2, 3]),
        "per_node": rng.choice([3, 4]),
        "spares": 2,
        "slots": 12,
        "traffic": 1,
        "big": 50000,
        "pace": 2000,
        "options": _COUNTED,
        "features": ["teams", *some(rng, "threads", "windows", chance=0.25)],
        "actors": ["reclaimer", "mover", "ambusher", *some(rng, "pauser", "cutter", "meddler", "reaper")],
    }


@scenario
def team_weather(rng: Random) -> dict:
    """The same collectives, under cuts, resets, pauses, reboots and operators who never rest"""
    return endurance.weather(rng, ranks=rng.choice([6, 8]), mb=2, more=["teams"], options=_COUNTED)


@scenario
def team_twins(rng: Random) -> dict:
    """The same collectives, while every move has a twin"""
    return teams(rng) | {"active": 2, "methods": ["replay"], "mb": 24, "pace": 40000, "features": ["teams"]}


@scenario
def trunks(rng: Random) -> dict:
    """Each of 48 ranks talks to every other, so that a third of the links are relayed"""
    return {
        "active": 6,
        "per_node": 8,
        "spares": 2,
        "slots": 16,
        "pace": 100000,
        "big": 5000,
        "own_kernels": False,
        "environment": _LOGGING_TRUNKS,
        "features": ["gossip"],
        "actors": ["leaver", *some(rng, "pauser", "cutter", "resetter", "group_mover", "ambusher")],
    }


@scenario
def leavers(rng: Random) -> dict:
    """Nodes with relayed links are drained and lose power, and nothing else delays the job"""
    return trunks(rng) | {"ragged": False, "seconds": 15, "actors": ["leaver"]}


@scenario
def fallows(rng: Random) -> dict:
    """Most memory is clean, so that the freeze skips it, and the rest changes in every way"""
    return {
        "active": 2,
        "per_node": 2,
        "spares": 1,
        "mb": rng.choice([64, 128]),
        "traffic": 1,
        "big": 50000,
        "pace": rng.choice([2000, 10000]),
        "methods": [None, "pre-copy", "pre-copy", "replay"],
        "bandwidths": [None, None, 200],
        "features": ["churn", *some(rng, *_PAGES, chance=0.7)],
        "actors": ["reclaimer", "group_mover", *weather(rng), *some(rng, "suspender", "reaper", chance=0.25)],
    }


@scenario
def brim(rng: Random) -> dict:
    """Four ranks take 85% of their node's memory limit, so that no snapshot fits"""
    return {
        "active": 1,
        "per_node": 4,
        "spares": 2,
        "slots": 4,
        "mb": 520,
        "dirty": 100,
        "memory_limit": 2500,
        "traffic": 2,
        "big": 50000,
        "pace": 200000,
        "methods": ["replay", "replay", None],
        "bandwidths": [None, 500],
        "racy": False,
        "ragged": False,
        "seconds": 30,
        "features": ["kernel-writes"],
        "actors": ["reclaimer", *some(rng, "pauser", "cutter", "ambusher", chance=0.5)],
    }


@scenario
def janitors(rng: Random) -> dict:
    """Root looks at, tries, drains, cancels and undrains hosts, by the commands with --here"""
    return {
        "active": 2,
        "per_node": 2,
        "spares": 1,
        "slots": rng.choice([2, 6]),
        "mb": 8,
        "traffic": 1,
        "pace": 20000,
        "rest": 0.01,
        "ragged": False,
        "actors": ["janitor", *some(rng, "pauser", "cutter", "ambusher", "group_mover", chance=0.25)],
    }
