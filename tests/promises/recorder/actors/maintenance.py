"""Administrators who roll through all nodes, and replace machines."""

import contextlib
import itertools
import time
from pathlib import Path
from random import Random

from ..driver import Driver
from ..lab import PORT, ROOT, Host
from .common import await_return, switch_off, switch_on

MOST_ATTEMPTS = 12  # of one roll or one replacement
# The roll's command names its node in a link on the head, and exits with the status that it finds in another.
_PATCH = 'ln -s "$FERRY_NODE" /tmp/patch.$$; until s=$(readlink /tmp/patched.$$); do sleep 0.05; done; exit $s'


def _states(job: Driver) -> dict[str, str]:
    return {node["name"]: node["state"] for node in (job.command("status")["answer"] or {}).get("nodes", [])}


def _reboot(job: Driver, rng: Random, name: str) -> None:
    switch_off(job, name, "drained")
    time.sleep(rng.random() ** 2 * 3)
    switch_on(job, rng, name)


def _patch(job: Driver, rng: Random, roll: str, request: Path) -> None:
    """What one run of the roll's command does to its node."""
    name, how = str(request.readlink()), rng.choice(["reboot", "reboot", "twice", "late", "late", "255", "fail"])
    event = job.note("patch", roll=roll, node=name, how=how)
    if how in ("reboot", "twice"):
        _reboot(job, rng, name)
    if how == "twice":
        time.sleep(rng.uniform(1, 7))
    if how in ("twice", "255"):
        switch_off(job, name, "drained")
    event["end"] = time.time()
    request.with_stem("patched").symlink_to({"fail": "1", "255": "255"}.get(how, "0"))
    if how == "late":
        time.sleep(rng.uniform(0, 5))
        event["end"] = time.time()
        switch_off(job, name, "drained")
    if not job.hosts[name].init:
        switch_on(job, rng, name)


def roller(job: Driver, rng: Random) -> None:
    """Repeats one roll until it exits with 0. Some attempts are killed, and some commands fail."""
    name, at_once = f"roll{len(job.events)}", rng.randint(1, job.plan["spares"])
    spared = rng.sample(job.nodes, rng.choice([0, 0, 1]))
    event = job.note("roll", name=name, at_once=at_once, nodes=[node for node in job.nodes if node not in spared])
    words = ["roll", "--reboot", "--name", name, "--at-once", at_once, "--exec", _PATCH]
    words += ["--except", *spared] * len(spared)
    requests = job.hosts["head"].path("/tmp")
    seen, patches = set(requests.glob("patch.*")), []

    def serve() -> None:
        while "end" not in event:
            for request in sorted(set(requests.glob("patch.*")) - seen):
                seen.add(request)
                patches.append(job.aside(_patch, job, Random(rng.random()), name, request))
            time.sleep(0.01)

    server = job.aside(serve)
    for attempt in range(MOST_ATTEMPTS):
        order = job.command(*words, kill_after=rng.uniform(0.1, 8) if attempt < 4 and rng.random() < 0.6 else None)
        if order["status"] == 0 or job.ended.is_set() or job.stuck_once:
            break
        time.sleep(rng.random() * attempt)
    event.update(status=order["status"], errors=order["errors"], end=order["end"])
    event["states"] = _states(job)
    for thread in [server, *patches]:
        thread.join()


def add_machine(job: Driver, old: str) -> Host:
    """The checker knows the successor of n3 by its name, such as n3x40."""
    number = next(n for n in itertools.count(40) if all(host.number != n for host in job.hosts.values()))
    host = Host(job.lab, f"{old.split('x')[0]}x{number}", number)
    with open(ROOT / "hosts", "a") as names:
        names.write(f"{host.address()} {host.name}\n")
    host.boot()
    job.hosts = job.lab.hosts = {**job.hosts, host.name: host}  # other actors may be walking the old one
    job.note("power-on", node=host.name, empty_disk=True)
    job.start_service(host.name)
    return host


def replacer(job: Driver, rng: Random) -> None:
    """Gives a drained node's place to a new machine. The old one stays on, is off, or boots again afterwards."""
    old = job.hosts[rng.choice(job.occupied() + job.nodes)]
    if job.command("drain", old.name, owned=True)["status"] != 0:
        job.command("undrain", old.name)
        return
    fate = rng.choice(["on", "off", "back"])
    job.note("power-off", node=old.name, why="drained")
    if fate != "on":
        old.power_off()
    new = add_machine(job, old.name)
    event = job.note("succession", old=old.name, new=new.name, fate=fate)
    words = ["replace", old.name, new.name + f":{PORT}" * job.has_standing_agents]
    if rng.random() < 0.3:
        job.command(*words, kill_after=0.02 + rng.random() ** 2)
    for _ in range(MOST_ATTEMPTS):
        if (order := job.command(*words))["status"] == 0 or job.ended.wait(2):
            break
    job.nodes = [new.name if name == old.name else name for name in job.nodes]
    await_return(job, rng, new.name)
    if fate == "back":
        old.boot(empty_disk=False)
        job.start_service(old.name)
        job.command("rejoin", on=old.name, kill_after=15)
    group = [rank for rank, home in enumerate(job.plan["homes"]) if home == job.plan["homes"][-1]]
    job.command("move", *group, "--to", new.name)
    job.calm.wait(rng.uniform(0, 6))
    event.update(status=order["status"], errors=order["errors"], states=_states(job), old_ranks=old.having("rank"))
    event["end"] = time.time()
    if old.init:
        old.power_off()
    with contextlib.suppress(KeyError):
        job.services.pop(old.name).wait()


def syslog(job: Driver, _rng: Random) -> None:
    """A daemon of root's, which has nothing to do with the job, appends to each node's own log."""
    for name in job.nodes:
        with contextlib.suppress(OSError):  # the host may be off
            job.hosts[name].spawn("sh", "-c", "date >>/var/log/syslog", uid=0).wait()
