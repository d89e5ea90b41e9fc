"""Brief faults that follow each other closely. None may cost more than time."""

import contextlib
import os
import signal
import time

from ..lab import send, shell
from .common import between, reset_connections, switch_off, switch_on

LONGEST_OUTAGE = 6  # seconds: twice as long as a node may be silent before ferry routes around it


def _outage(rng):
    return rng.choice([0.02, 0.2, 1, LONGEST_OUTAGE]) * rng.random()


def _pause(job, rng, name, roles):
    with job.fault("pause", node=name, roles=roles):
        job.paused.add(name)
        pids = job.hosts[name].having(*roles)
        send(pids, signal.SIGSTOP)
        time.sleep(_outage(rng))
        send(pids, signal.SIGCONT)
        job.paused.discard(name)


def hasty_pauser(job, rng):
    roles = rng.choice([["agent"], ["agent", "rank"], ["rank"]])
    _pause(job, rng, rng.choice(job.occupied() if roles == ["rank"] else job.nodes), roles)
    time.sleep(rng.uniform(0, 0.3))


def node_pauser(job, rng):
    with job.claim(rng) as names:
        for name in names:
            _pause(job, rng, name, ["agent", "rank"])
    job.calm.wait(rng.uniform(1, 4))


def network_breaker(job, rng):
    names = rng.sample(list(job.hosts), len(job.hosts))
    border = rng.randint(1, len(names) - 1)
    sides, pair = (names[:border], names[border:]), (names[:1], names[1:2])
    shape, ways = rng.choice(
        [
            ("partition", [sides, sides[::-1]]),
            ("one-way partition", [sides]),
            ("broken link", [pair, pair[::-1]]),
            ("loss", [(names, names)]),
        ]
    )
    with job.fault("cut", shape=shape, ways=ways):
        job.lab.drop(
            "weather", *(between(job, *way) + " numgen random mod 100 < 10" * (shape == "loss") for way in ways)
        )
        time.sleep(_outage(rng))
        job.lab.drop("weather")
    job.calm.wait(rng.uniform(0.5, 3))


def resetter(job, rng):
    name = rng.choice(job.nodes)
    with job.fault("cut", shape="reset", node=name):
        reset_connections(job, name)
    job.calm.wait(rng.uniform(0.5, 4))


def command_cutter(job, rng):
    """Resets the head's connections to one node, and often keeps it from making new ones for a while."""
    name = rng.choice(job.nodes)
    with job.fault("cut", shape="hang-up", node=name):
        if rng.random() < 0.3:
            job.lab.drop("hang-up", between(job, [name], ["head"]))
            time.sleep(_outage(rng))
        shell(f"nsenter -t {job.hosts['head'].init} -n ss --kill --tcp dst {job.hosts[name].address()} || true")
        job.lab.drop("hang-up")
    time.sleep(rng.uniform(0, 0.3))


def rebooter(job, rng):
    with job.claim(rng) as names:
        for name in names:
            if job.command("drain", name, "--timeout", 20, owned=True)["status"] == 0:
                switch_off(job, name, "drained")
                time.sleep(_outage(rng))
                switch_on(job, rng, name)
            job.command("undrain", name)


def squatter(job, rng):
    """Another file has the name of a rank's for a while, on a node where that name is free."""
    with job.claim(rng) as names:
        for name in names:
            path = job.hosts[name].path(job.lab.directory / f"own.{rng.randrange(job.plan['ranks'])}")
            with contextlib.suppress(FileExistsError), open(path, "x") as file:
                with job.fault("squatter", node=name, name=path.name) as event:
                    time.sleep(rng.uniform(0, 0.05))
                    event["kept"] = path.exists() and os.path.samestat(os.fstat(file.fileno()), path.stat())
                    if event["kept"]:
                        path.unlink()
    time.sleep(rng.uniform(0, 0.01))
