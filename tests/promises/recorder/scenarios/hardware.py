"""Links on libfabric, bundles and shared rounds, GPUs, and borrowed machines."""

from random import Random

from ..actors.lenders import POOL_OPTIONS
from ..gpus import GPU_ENVIRONMENT
from ..programs import COUNTER
from .common import scenario, some, weather


@scenario
def fabrics(rng: Random) -> dict:
    """Links between nodes are on libfabric, under moves, cuts, resets, pauses and reboots"""
    provider = rng.choice(["tcp;ofi_rxm"] * 3 + ["udp;ofi_rxd"])
    return {
        "active": 3,
        "per_node": rng.choice([1, 2]),
        "spares": 2,
        "durations": [0.3, 1, 3, 6, 16],
        "options": ["--link", "fabric"],
        "environment": {"FERRY_FABRIC_PROVIDER": provider, "FI_TCP_IFACE": "eth0", "FI_UDP_IFACE": "eth0"},
        "features": some(rng, "threads", "windows", "cards", "children", "teams", chance=0.25),
        "actors": ["reclaimer", rng.choice(["cutter", "resetter", "pauser"]), *weather(rng)],
    }


@scenario
def bundles(rng: Random) -> dict:
    """Halos travel in bundles, and sums in shared rounds, while ranks move and nodes are struck"""
    return {
        "active": rng.choice([4, 5]),
        "per_node": 3,
        "spares": 2,
        "slots": 9,
        "traffic": 1,
        "big": 5000,
        "pace": 0,
        "own_kernels": False,
        "durations": [0.05, 0.3, 1, 3],
        "rest": 2,
        "options": ["-x", f"LD_PRELOAD={COUNTER}"],
        "environment": {"FERRY_LOG": "debug"},
        "features": ["halo", *some(rng, "teams", chance=0.6)],
        "actors": ["reclaimer", rng.choice(["cutter", "resetter", "pauser"]), *weather(rng)],
    }


@scenario
def gpus(rng: Random) -> dict:
    """Ranks have state on the stand-in for a GPU, whose driver fails or hangs at times"""
    return {
        "active": 2,
        "per_node": 2,
        "spares": 2,
        "traffic": 1,
        "big": 50000,
        "pace": 20000,
        "ragged": False,
        "own_kernels": False,
        "environment": GPU_ENVIRONMENT,
        "options": ["--same-everywhere", "/dev"],  # the stand-in keeps its memory in a file there
        "features": ["device", *some(rng, "loud", "threads", chance=0.25)],
        "actors": ["reclaimer", *some(rng, "bad_driver", chance=0.6), *weather(rng), *some(rng, "sniper", chance=0.2)],
    }


@scenario
def borrowers(rng: Random) -> dict:
    """A job without spares borrows machines, of which some are dead or die. A released node loses power at once"""
    local = rng.random() < 0.7
    return {
        "active": 2,
        "per_node": 2,
        "spares": 0,
        "slots": 2,
        "traffic": 1,
        "big": 50000,
        "pace": 10000,
        "mb": rng.choice([1, 18]),
        "ragged": False,
        "racy": False,
        "own_kernels": True,
        "own_directories": local,
        "parting": None,
        "options": POOL_OPTIONS,
        "features": ["library", *["heritage", "files"] * local],
        "actors": ["borrower", *some(rng, "pauser", "cutter", "ambusher")],
    }


@scenario
def tenants(rng: Random) -> dict:
    """Slurm takes one node after another from a job of `ferry sbatch`, under pauses and cuts"""
    local = rng.random() < 0.6
    return borrowers(rng) | {
        "active": 3,
        "spares": 1,
        "slurm": "ferry sbatch",
        "script_host": "n0",
        "unbound": True,
        "own_kernels": False,
        "own_directories": local,
        "shared_home": True,
        "seconds": 40,
        "durations": [0.3, 1, 3],
        "options": [],
        "features": ["files"] * local,
        "actors": ["landlord", *some(rng, "pauser", "ambusher", "cutter")],
    }
