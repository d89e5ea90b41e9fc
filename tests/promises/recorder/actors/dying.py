"""Faults for which a node is drained, and which last until it is empty."""

import time

from ..lab import ROOT, shut_down
from .common import await_return, between, switch_off, switch_on


def _drain(job, rng, name, symptom, *options):
    method = "waves" if job.plan["methods"] == ["waves"] else rng.choice(["stop-and-copy", "pre-copy", "replay"])
    return job.command("drain", name, "--method", method, "--timeout", 120, *options, symptom=symptom)


def _replace(job, rng, name, order):
    if order["status"] != 0:
        return job.calm.set()
    switch_off(job, name, "drained")
    switch_on(job, rng, name, empty=True)
    await_return(job, rng, name)


def flapper(job, rng):
    """The link is up for less time than a copy takes, and down for longer than a destination may be silent."""
    with job.claim(rng, 1, job.occupied()) as names:
        for name in names:
            others = [other for other in job.hosts if other != name]
            orders = []
            thread = job.aside(
                lambda node, ends: ends.append(_drain(job, rng, node, "flapping link", "--bandwidth", "8MB/s")),
                name,
                orders,
            )
            while thread.join(rng.uniform(3, 5)) or thread.is_alive():
                with job.fault("cut", shape="flap", ways=[(names, others), (others, names)]):
                    job.lab.drop("flap", between(job, names, others), between(job, others, names))
                    time.sleep(rng.uniform(3, 5))
                    job.lab.drop("flap")
            _replace(job, rng, name, orders[0])


def system_disk_killer(job, rng):
    with job.claim(rng, 1, job.occupied()) as names:
        for name in names:
            job.calm.wait(rng.uniform(2, 4))
            job.note("dead system disk", node=name)
            shut_down(job.hosts[name].path(ROOT / "programs"))
            _replace(job, rng, name, _drain(job, rng, name, "dead system disk"))
