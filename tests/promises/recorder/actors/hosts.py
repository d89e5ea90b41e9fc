"""Those who take whole hosts away."""

import subprocess
import time
from random import Random

from ..driver import PATIENCE, Driver
from ..lab import FERRY
from .common import order_options, restart, switch_off


def leaver(job: Driver, rng: Random) -> None:
    """Keeps a drained node off until the job has made two steps without it."""
    with job.claim(rng, 1, job.occupied()) as names:
        for name in names:
            if job.command("drain", name, *order_options(job, rng), owned=True)["status"] != 0:
                job.command("undrain", name)
                return
            switch_off(job, name, "drained")
            event, step = job.note("steps without", node=name), job.step()
            job.wait_until(lambda step=step: job.step() > step + 1, PATIENCE)
            event["end"] = time.time()
            restart(job, rng, names)


def _order(job: Driver, name: str, *words: str, **fields: bool) -> bool:
    return job.command(*words, "--here", on=name, uid=0, wants_json=False, nodes=[name], **fields)["status"] == 0


def _look(job: Driver, name: str, *, is_closed: bool) -> None:
    """Asks root's status, and starts a new job of the user's."""
    event = job.command("status", "--here", on=name, uid=0, is_closed=is_closed)
    words = ["timeout", 60, "env", "FERRY_HOME=/tmp/other-home", FERRY, "run", "--local", 1, "-n", 1, "true"]
    process = job.hosts[name].spawn(*words, directory="/", stderr=subprocess.PIPE, text=True)
    event.update(kind="host status", new_job=[process.communicate()[1], process.returncode])


def janitor(job: Driver, rng: Random) -> None:
    with job.claim(rng, 1, job.occupied()) as names:
        for name in names:
            _order(job, name, "drain", "--dry-run")
            _look(job, name, is_closed=False)
            if rng.random() < 0.4:
                _order(job, name, "drain", "--no-wait", "--bandwidth", "20MB/s")
                time.sleep(rng.random() * 1.5)
                _order(job, name, "cancel")
                is_drained = False
            else:
                is_drained = _order(job, name, "drain", owned=True)
            _look(job, name, is_closed=True)
            if is_drained and rng.random() < 0.4:
                switch_off(job, name, "drained")
                restart(job, rng, names)
            else:
                _order(job, name, "undrain")
            if rng.random() < 0.5:
                _look(job, name, is_closed=False)
