"""Actors that set up the one occasion of which a promise speaks."""

import subprocess

from ..driver import RECORDS
from ..lab import FERRY
from .common import await_log_line, between, node_state, restart, switch_off


def reclaim_notice(job, rng):
    """Drains the node of rank 0 with no options, while no rank calls MPI."""
    signs = [RECORDS / f"aloof.{rank}" for rank in range(job.plan["ranks"])]
    (RECORDS / "aloof").touch()
    if job.wait_until(lambda: all(sign.exists() for sign in signs), 100):
        name, step = job.places()[0], job.step()
        order = job.command("drain", name, owned=True)
        order["aloof"] = job.step() == step
        if order["status"] == 0:
            switch_off(job, name, "drained")
            restart(job, rng, [name])
        else:
            job.command("undrain", name)
    (RECORDS / "aloof").unlink()
    for sign in signs:
        sign.unlink(missing_ok=True)
    job.await_progress("the job, after its ranks had made no MPI call")


def spoiler(job, rng):
    """Parts the two nodes of a move with a twin, until that move has failed."""
    source = rng.choice(job.occupied())
    orders = []
    words = ["drain", source, "--method", "replay", "--bandwidth", "30MB/s"]
    thread = job.aside(lambda: orders.append(job.command(*words)))
    if match := await_log_line(job, r"rank \d+ to (\w+): .*replay begins", 10)[1]:
        with job.fault("cut", shape="spoil", node=match[1]):
            job.lab.drop("spoiler", between(job, [source], [match[1]]), between(job, [match[1]], [source]))
            await_log_line(job, rf"rank \d+ to {match[1]}: fails after", 30)
            job.lab.drop("spoiler")
    thread.join()
    orders[0]["spoiled"] = True
    job.command("undrain", source)
    job.calm.wait(3)


def laggard(job, rng):
    """A node's link loses packets, and perhaps the spare's too. Nobody gives an order."""
    job.calm.wait(15)  # ferry learns the pace
    name, spare = rng.choice(job.occupied()), job.nodes[-1]
    bad, named = [name, spare][: job.plan["bad_links"]], set()

    def is_drained():
        named.update(suspect["node"] for suspect in (job.command("status")["answer"] or {}).get("suspects", []))
        return node_state(job, name) == "drained"

    with job.fault("lossy link", nodes=bad) as event:
        addresses = ",".join(job.hosts[node].address() for node in bad)
        job.lab.drop("laggard", *(f"ip {end} {{{addresses}}} numgen random mod 100 < 2" for end in ("saddr", "daddr")))
        event["drained"] = bool(job.wait_until(is_drained, 120, 2))
        event.update(named=sorted(named), places=sorted(job.occupied()))
        job.lab.drop("laggard")
    job.calm.set()


def misuser(job, rng):
    """Starts a further job with an option that ferry cannot honour."""
    option = rng.choice([["--output-filename", "out"], ["-outfile-pattern", "out"], ["--cpu-set", "0"], ["--unheard"]])
    process = job.hosts["head"].spawn(FERRY, "run", *option, "-n", 1, "true", stderr=subprocess.PIPE, text=True)
    job.note("misuse", option=option[0], errors=process.communicate()[1], status=process.returncode)
    job.calm.wait(3)
