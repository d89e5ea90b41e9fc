"""Actors for the scenarios of that name."""

import subprocess
import time

from ..lab import FERRY, ROOT
from .common import await_log_line, between, node_state, order_options


def revoker(job, rng):
    """Calls a drain off as one of its phases begins."""
    name, orders = rng.choice(job.occupied()), []
    words = ["drain", name, *order_options(job, rng), *["--no-wait"] * (rng.random() < 0.3)]
    thread = job.aside(lambda: orders.append(job.command(*words)))
    cue = rng.choice(["event draining", "copy begins", "flush begins", "; copy begins", "the state is sent"])
    if await_log_line(job, cue, 10)[1]:
        cancel = job.command("cancel", *[name] * (rng.random() < 0.5))
        thread.join()
        job.wait_until(lambda: not (job.command("status")["answer"] or {}).get("moves"), 30, 0.3)
        event = job.note("revoked", node=name, status=cancel["status"], since=cancel["end"])
        event["ranks"] = name in job.occupied()
        event.update(state=node_state(job, name), drain=orders[0]["status"], waited="--no-wait" not in words)
        strangers = [rank for rank, place in job.places().items() if place != name]
        if event["state"] != "drained" and strangers:
            event["errors"] = job.command("move", rng.choice(strangers), "--to", name)["errors"]
    thread.join()
    job.command("cancel")
    job.command("undrain", name)


def conductor(job, rng):
    """Drains two nodes in one command. The cap makes each freeze last about a second."""
    names = rng.sample(job.occupied(), 2)
    method = rng.choice(["pre-copy", "stop-and-copy"])
    job.command("drain", *names, "--method", method, "--bandwidth", "20MB/s", owned=True, together=True)
    job.command("undrain", *names)


def settler(job, rng):
    """Waits for thrice the time after which ranks spread out."""
    source, target = rng.sample(job.nodes[:2], 2)
    ranks = [rank for rank, place in job.places().items() if place == source]
    if ranks:
        job.command(*rng.choice([["move", *ranks], ["drain", source]]), "--to", target)
        job.command("undrain", source)
        time.sleep(30)
    job.calm.set()


def schism(job, rng, threads):
    here, there = ([name] for name in rng.sample(job.occupied(), 2))
    with job.fault("rift", ways=[here, there], untended=True):
        job.lab.drop("rift", *[between(job, here, there), between(job, there, here)][: rng.choice([1, 2])])
        job.ended.wait(2 * job.plan["node_timeout"] + 60)


def trespasser(job, rng):
    """Starts further jobs on the head, whose wrappers take ferry's transport away."""
    variables = {"openmpi4": ["OMPI_MCA_pml=ob1"], "openmpi5": []}  # there ferry sets them again, and the job runs
    for word in *variables.get(job.plan["mpi"], ["FI_PROVIDER=tcp"]), "-i":
        program = job.program(job.plan["mpi"], "/tmp", steps=4)
        words = ["env", f"FERRY_HOME={ROOT}/home/other", FERRY, "run", "--local", 2, "-n", 2, "--bind-to", "none"]
        words += ["--accept", "fuse"]
        process = job.hosts["head"].spawn(
            "timeout", 60, *words, "env", word, *program, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        job.note("trespass", word=word, errors=process.communicate()[1], status=process.returncode)
    for path in job.hosts["head"].path("/dev/shm").glob("mpich_shm_*"):  # MPICH's own, if it is stopped as it starts
        path.unlink()
    job.calm.set()
