"""Notices, second attempts, the process's state, caches, bindings and bad links."""

from .common import scenario, some, wrapper

_LIGHT = dict(active=2, per_node=2, spares=1, traffic=1, big=50000, pace=20000, ragged=False, racy=False, seconds=15)
# What a refusal must name.
ODDITIES = {"socket": "socket", "terminal": "/dev/pt|terminal", "pipe": "named pipe", "segment": "System V",
            "queue": "message queue", "watch": "inotify"}
LINES = [(["--map-by", "slot:PE=2", "--bind-to", "core", "-x", "GREETING=hello", "--mca", "btl", "self,tcp"], "btl"),
         (["-bind-to", "core:2", "-genv", "GREETING", "hello", "-iface", "eth0"], "-iface")]


@scenario
def aloof(rng):
    """Four ranks rewrite 1.5 GiB each and call no MPI, when their node is reclaimed. It needs 20 GB"""
    return dict(_LIGHT, per_node=4, rates=["10gbit"], features=["aloof"], peak=1536, own_kernels=False, unbound=True,
                seconds=5, actors=["reclaim_notice"])


@scenario
def retries(rng):
    """Moves with twins fail, while another spare has room"""
    return dict(_LIGHT, per_node=1, spares=2, mb=32, dirty=100, seconds=20, actors=["spoiler"])


@scenario
def states(rng):
    """Ranks have settings, timers, pending signals, special descriptors and advice on their memory"""
    return dict(_LIGHT, spares=2, racy=True, mb=rng.choice([1, 18]),
                features=["state", *some(rng, "threads", "children")], wrapper=rng.choice(["none", wrapper(rng)]),
                actors=["reclaimer", "mover", *some(rng, "ambusher", "sniper", chance=0.3)])


@scenario
def oddities(rng):
    """Ranks have state that a move must keep, or refuse by name"""
    kind = rng.choice(list(ODDITIES))
    return dict(_LIGHT, own_directories=False, features=[f"odd-{kind}"], obstacle=[68, ODDITIES[kind]],
                actors=["reclaimer", "mover"])


@scenario
def caches(rng):
    """Ranks work on a file server, whose clients keep names, sizes and contents for ten minutes"""
    shares = rng.random() < 0.3
    return dict(_LIGHT, caching=True, own_directories=False, own_kernels=True, power_off=0, mb=rng.choice([1, 18]),
                features=["common"] if shares else ["files", *some(rng, "traits", "children")],
                parting=None if shares else "accepted",
                language=rng.choice(["c", "c", "fortran", "python"]), wrapper=rng.choice(["none", wrapper(rng)]),
                actors=["reclaimer", "mover"])


@scenario
def bindings(rng):
    """A line for mpirun or Hydra binds each rank to two cores, and nodes are drained onto a like spare"""
    line, ignored = rng.choice(LINES)
    return dict(_LIGHT, slots=2, unbound=False, options=line, ignored=ignored, features=["launch"], own_cpus=True,
                actors=["reclaimer", "misuser"])


@scenario
def laggards(rng):
    """A node's link loses packets under --auto-drain"""
    return dict(_LIGHT, active=4, per_node=1, whole_packets=True, own_kernels=True, own_directories=False, traffic=4,
                pace=2000, unbound=True, options=["--auto-drain"], bad_links=rng.choice([1, 1, 2]), seconds=1,
                finale="patience", actors=["laggard"])
