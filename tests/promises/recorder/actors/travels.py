"""Actors and finales for groups whose local files travel."""

import os
import signal
import time

from ..driver import PATIENCE, RECORDS, tail
from ..lab import send, shell
from .common import order_options, switch_off
from .finales import cut_all_power


def group_mover(job, rng):
    home = rng.choice(job.plan["homes"])
    ranks = [rank for rank, node in enumerate(job.plan["homes"]) if node == home]
    job.command("move", *ranks, "--to", rng.choice(job.nodes), *order_options(job, rng))
    job.calm.wait(rng.random() * 3)


def neighbour(job, rng):
    """Another job of the same user appends to its log, in the same directory of a first node."""
    name = rng.choice(job.plan["homes"])
    host = job.hosts[name]
    with host.lock:
        if host.init:
            with open(host.path(job.lab.directory / "neighbour.log"), "ab") as log:
                os.fchown(log.fileno(), job.lab.uid, job.lab.uid)
                log.write(b"one line\n")
                log.flush()
                os.fsync(log.fileno())
            shell(f"sync {host.path(job.lab.directory)}")
            job.note("neighbour", node=name)


def halt(job, rng, threads):
    """The user makes a stop file at the real path of the node on which rank 0 now runs."""
    job.settle(threads)
    name = job.places()[0]
    job.hosts[name].spawn("touch", "halt").wait()
    seen = job.wait_until(lambda: "\nW\n" in (RECORDS / "log.0").read_text(), 30, 0.5)
    job.note("stop file", node=name, seen=bool(seen), stayed=job.places()[0] == name)


def leave_home(job, rng, threads):
    job.settle(threads)
    name, how = rng.choice(job.plan["homes"]), job.plan["absence"]
    if job.command("drain", name, owned=True, due=0)["status"] != 0:
        return
    for _ in range(10):  # so that the files at home are outdated
        job.await_progress("the job, after a drain")
    job.note("absence", node=name, how=how)
    if how == "gone":
        switch_off(job, name, "drained")
    elif how == "full":
        job.hosts[name].break_disk("full")
    else:
        job.note("sigterm", node=name, left=True, end=time.time())
        send(job.hosts[name].having("agent"), signal.SIGTERM)
        job.wait_until(lambda: not job.hosts[name].having("agent"), PATIENCE)


def last_gasp(job, rng, threads):
    job.settle(threads)
    job.stop()
    logs = [RECORDS / f"log.{rank}" for rank in range(job.plan["ranks"])]
    job.wait_until(lambda: all(line.startswith("Z") for log in logs for line in tail(log)[-1:]), PATIENCE, 0.005)
    time.sleep(rng.random() ** 2 * 0.6)
    job.last_places, job.given_up = {}, []
    cut_all_power(job)
