"""What is done to a job through Slurm."""

import time

from ..slurm import JOB_ID
from .common import await_return, node_state, switch_off, switch_on


def _empty(job, rng, name):
    """Gives whether the node may lose power."""
    if (state := rng.choice(["DRAIN", "FAIL", None])) is None:
        return job.command("drain", name, owned=True)["status"] == 0
    event = job.note("sick", nodes=[name], room=True, state=state)
    job.slurm.set_state(name, state)
    event["drained"] = job.wait_until(lambda: node_state(job, name) == "drained", 100, 0.3)
    event["end"] = time.time()
    return event["drained"] and name != job.plan["script_host"]


def administrator(job, rng):
    """Empties a node by its state in Slurm or by a drain, reboots it if it may, and resumes it."""
    with job.claim(rng, 1, job.occupied()) as names:
        if not names:
            return
        name = names[0]
        if _empty(job, rng, name):
            job.calm.wait(rng.choice([0, 8]))  # time for a hand-back
            switch_off(job, name, "drained")
            job.slurm.set_state(name, "DOWN")
            time.sleep(rng.random() * 5)
            switch_on(job, rng, name)
            job.slurm.set_state(name, "RESUME")
        elif job.slurm.command("sinfo", "-hn", name, "-o", "%T").startswith(("drain", "fail")):
            job.note("resume", node=name)
            job.slurm.set_state(name, "RESUME")
        else:
            job.command("undrain", name)
        await_return(job, rng, name)


def preemptor(job, rng):
    """Suspends the allocation, for up to three node timeouts."""
    job.calm.wait(rng.random() * 6)
    with job.fault("launcher away", how="suspended by Slurm"):
        job.slurm.command("scontrol", "suspend", JOB_ID)
        time.sleep(rng.choice([1, job.plan["node_timeout"] + 5, 3 * job.plan["node_timeout"] + 5]))
        job.slurm.command("scontrol", "resume", JOB_ID)
        job.await_progress("the job, after Slurm had resumed it")


def landlord(job, rng):
    """Takes a node from a job of `ferry sbatch`, and cuts its power as soon as Slurm calls it free."""
    name = rng.choice([node for node in job.occupied() if node != job.plan["script_host"]])
    event = job.note("eviction", node=name)
    job.slurm.set_state(name, "DRAIN")
    event["freed"] = job.wait_until(lambda: job.slurm.command("sinfo", "-hn", name, "-o", "%T") == "drained\n", 150, 0.3)
    event["end"] = time.time()
    if not event["freed"]:
        return job.calm.set()
    switch_off(job, name, "drained")
    job.slurm.set_state(name, "DOWN")
    job.hosts[name].boot()
    job.note("power-on", node=name, empty_disk=True)
    job.start_service(name)
    job.slurm.set_state(name, "RESUME")
