"""What the actors share."""

import contextlib
import re
import struct
import time

from ..lab import ROOT, shell

RETURN_PATIENCE = 100  # under ssh the attempts are up to a minute apart


def order_options(job, rng):
    words = []
    if method := rng.choice(job.plan["methods"]):
        words += ["--method", method]
    if rate := rng.choice(job.plan["bandwidths"]):
        words += ["--bandwidth", f"{rate}MB/s"]
    if rng.random() < 0.25:
        words += ["--timeout", rng.choice([1, 2, 5, 30]) if job.plan["racy"] else 60]
    return words


def node_state(job, name):
    answer = job.command("status")["answer"] or {}
    return next((node["state"] for node in answer.get("nodes", []) if node["name"] == name), None)


def switch_off(job, name, why):
    with job.launcher_lock:
        hit = job.launcher.event["on"] == name and job.launcher.poll() is None
        if hit:
            job.launcher.event.update(ousted=True, killed=True)
        job.note("power-off", node=name, why=why)
        job.hosts[name].power_off()
        if hit:
            attach(job, "head")


def attach(job, on):
    job.start_launcher(["attach", "--event-log", ROOT / "records/events.jsonl"], on)


def switch_on(job, rng, name, empty=False):
    empty = empty or rng.random() < 0.4
    job.hosts[name].boot(empty_disk=empty)
    job.note("power-on", node=name, empty_disk=empty)
    if not job.has_standing_agents or not job.plan["shared_home"] or job.calm.is_set() or rng.random() < 0.7:
        job.start_service(name)
    else:
        job.services.pop(name, None)
        if job.command("rejoin", on=name)["status"] != 0 and not job.hosts[name].having("agent"):
            job.start_service(name)


def await_return(job, rng, name):
    event = job.note("return", node=name)
    if job.plan["ssh"] and rng.random() < job.plan["nudges"]:
        job.command(
            *rng.choice([("undrain", name), ("rejoin", name)][: 1 + job.plan["shared_home"]]),
            on=name if job.plan["shared_home"] else "head",
        )
    event["back"] = bool(job.wait_until(lambda: node_state(job, name) in ("spare", "active"), RETURN_PATIENCE, 0.5))
    event["end"] = time.time()


def restart(job, rng, names):
    job.calm.wait(rng.choice([0, 0, 1, 3, 8]) * rng.random())
    for name in names:
        switch_on(job, rng, name)
    for name in names:
        await_return(job, rng, name)


def duration(job, rng):
    return rng.choice(job.plan["durations"]) * (0.5 + rng.random() / 2)


def between(job, senders, receivers):
    def addresses(names):
        return ",".join(job.hosts[name].address(network) for name in names for network in range(job.lab.networks))

    return f"ip saddr {{{addresses(senders)}}} ip daddr {{{addresses(receivers)}}}"


def reset_connections(job, name):
    with contextlib.suppress(RuntimeError):  # the host may be off
        shell(f"nsenter -t {job.hosts[name].init} -n ss --kill --tcp --numeric state established")


def await_log_line(job, pattern, seconds):
    """Gives the node that has logged it, and the match."""
    with contextlib.ExitStack() as stack:
        logs = {path.name.split(".")[0]: stack.enter_context(open(path)) for path in (ROOT / "logs").glob("n*.log")}
        for log in logs.values():
            log.seek(0, 2)
        end = time.time() + seconds
        while time.time() < end and not job.calm.wait(0.001):
            for name, log in logs.items():
                if match := re.search(pattern, log.read()):
                    return name, match
    return None, None


def hash_of(data):
    """As in load/common.c."""
    h = len(data)
    for (word,) in struct.iter_unpack("<Q", data + bytes(-len(data) % 8)):
        h = (h ^ word) * 0x100000001B3 & 2**64 - 1
        h ^= h >> 29
    return h
