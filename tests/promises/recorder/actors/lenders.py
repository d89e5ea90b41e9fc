"""A pool that lends machines, and a driver of GPUs that fails."""

import contextlib
import os
import time
from pathlib import Path
from random import Random

from ..driver import Driver
from ..gpus import GPUS
from ..lab import PORT
from .common import await_log_line, duration, order_options, switch_off
from .maintenance import add_machine

# Each command names its node in a link on the head. The first prints the host that it finds in another.
_BORROW = """ln -s "$FERRY_NODE" /tmp/borrow.$$; until h=$(readlink /tmp/lent.$$); do sleep 0.05; done
             echo $h; [ $h != none ]"""
POOL_OPTIONS = ["--borrow-command", _BORROW, "--release-command", 'ln -s "$FERRY_NODE" /tmp/release.$$']


def _fail_in_the_copy(job: Driver, name: str) -> None:
    if await_log_line(job, rf"to {name}: inspected", 20)[1]:
        switch_off(job, name, "destination")


def _lend(job: Driver, rng: Random, request: Path) -> None:
    old, how = str(request.readlink()), rng.choice(["sound"] * 4 + ["none", "dead", "dies"])
    request.unlink()
    new = None if how == "none" else add_machine(job, old).name
    job.note("loan", old=old, new=new, how=how)
    if how == "dead":
        switch_off(job, new, "destination")
    request.with_stem("lent").symlink_to(f"{new}:{PORT}" if new else "none")
    if how == "dies":
        job.aside(_fail_in_the_copy, job, new)


def _take_back(job: Driver, request: Path) -> None:
    host = job.hosts[str(request.readlink()).split(":")[0]]
    request.unlink()
    job.note("loan ends", old=host.name, ranks=host.having("rank"))
    if host.init:
        switch_off(job, host.name, "drained")


def _serve(job: Driver, rng: Random) -> None:
    requests = job.hosts["head"].path("/tmp")
    while not job.ended.wait(0.01):
        for request in sorted(requests.glob("release.*")):
            _take_back(job, request)
        for request in sorted(requests.glob("borrow.*")):
            _lend(job, rng, request)


def borrower(job: Driver, rng: Random) -> None:
    """Drains one node or all, and waits until they are given back."""
    if not hasattr(job, "pool"):
        job.pool = job.aside(_serve, job, Random(rng.random()))
    names = rng.sample(job.occupied(), rng.choice([1, 1, len(job.occupied())]))
    order = job.command("drain", *names, *order_options(job, rng), borrows=True)
    if order["status"] != 0:
        job.command("undrain", *names)
    event = job.note("loans settle", old=names * (order["status"] == 0))

    def has_settled() -> bool:
        nodes = (job.command("status")["answer"] or {}).get("nodes", [])
        event["nodes"] = [node["name"] for node in nodes]
        return len(nodes) == len(job.nodes) and not any(job.hosts[name].init for name in event["old"])

    event["settled"] = job.wait_until(has_settled, 100, 0.5)
    if event["settled"]:
        job.nodes = event["nodes"]


def bad_driver(job: Driver, rng: Random) -> None:
    """A restore fails only on a node without ranks, since a source that cannot restore loses its rank."""
    name = rng.choice(job.nodes)
    call = rng.choice(["lock", "checkpoint"] if name in job.occupied() else ["restore", "survey"])
    how = rng.choice(["fails", "hangs"])
    with contextlib.suppress(OSError), job.fault("driver", node=name, call=call, how=how):  # the host may be off
        mark = GPUS / str(os.stat(f"/proc/{job.hosts[name].init}/ns/net").st_ino) / f"{call}.{how}"
        mark.touch()
        job.calm.wait(duration(job, rng))
        mark.unlink(missing_ok=True)
    time.sleep(rng.random() * 3)
