"""Launchers that are away or on a node, nodes that are silent, and Slurm."""

from .common import SCENARIOS, scenario, some

_LIGHT = dict(per_node=2, traffic=1, big=50000, pace=30000, ragged=False, racy=False, bandwidths=[None, 100])


@scenario
def castaways(rng):
    """The launcher is cut off, stopped or suspended for longer than the node timeout"""
    ssh = rng.random() < 0.5
    return dict(_LIGHT, active=3, spares=1, slots=None, ssh=ssh, nobody=not ssh, own_kernels=True, node_timeout=12,
                seconds=20, nudges=0, features=some(rng, "loud"), actors=["castaway"])


@scenario
def seats(rng):
    """The launcher runs on a node, which is drained and, if it may be, shut down"""
    ssh = rng.random() < 0.4
    return dict(_LIGHT, active=2, spares=2, ssh=ssh, nobody=not ssh, own_kernels=True, shared_home=True,
                seat=rng.choice(["n0", "n0", "n3", "head"]), seconds=15, features=some(rng, "loud"),
                actors=["evictor", *some(rng, "mover")])


@scenario
def recluses(rng):
    """A node is silent while it is drained, or for long afterwards, and later loses power"""
    return dict(_LIGHT, active=2, spares=1, node_timeout=rng.choice([12, 12, 30]), own_directories=False, seconds=20,
                actors=["recluse"])


@scenario
def impostors(rng):
    """Another machine takes a node's address, while the old agent lives"""
    return dict(SCENARIOS["recluses"](rng), node_timeout=12, own_kernels=True, actors=["impostor"])


def _under_slurm(rng, **plan):
    how = rng.choice(["salloc", "salloc", "sbatch"])
    return dict(_LIGHT, active=2, spares=2, slots=4, slurm=how, script_host="n0" if how == "sbatch" else None,
                unbound=True, own_kernels=False, own_directories=False, shared_home=True, mb=rng.choice([1, 18]),
                features=some(rng, "loud", "locks", "windows", chance=0.25), power_off=0, **plan)


@scenario
def slurm(rng):
    """Slurm's states empty nodes, which are handed back, rebooted and return in second allocations"""
    return _under_slurm(rng, options=["--rejoin", "auto", *some(rng, "--hand-back", chance=0.6)], seconds=40,
                        actors=["administrator", *some(rng, "mover")])


@scenario
def preempted(rng):
    """Slurm suspends or signals the job, or the login node is cut off, during moves"""
    return _under_slurm(rng, node_timeout=12, seconds=20,
                        actors=rng.choice([["preemptor", "mover"], ["signaller", "reclaimer"], ["castaway"]]))


@scenario
def farewells(rng):
    """The launcher is cut off or stopped just as the job ends"""
    return dict(_LIGHT, active=2, spares=1, node_timeout=20, seconds=3, linger=rng.choice([0, 30, 150]), power_off=0,
                features=some(rng, "loud"), finale="farewell", actors=some(rng, "reclaimer"))
