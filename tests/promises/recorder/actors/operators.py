"""People and programs that give orders."""

import re
import signal
import time

from ..driver import PATIENCE
from ..lab import ROOT, proc, queue_signal, send
from ..slurm import JOB_ID
from .common import attach, duration, node_state, order_options, restart, switch_off


def reclaimer(job, rng):
    """Drains nodes, cuts their power at once, and brings them back with their old disk or an empty one."""
    among = job.occupied() if rng.random() < 0.85 else job.nodes
    with job.claim(rng, rng.randint(1, job.plan["at_once"]), among) as names:
        if not names or len(job.claims) >= len(job.nodes):
            return
        words = ["drain", *names, *order_options(job, rng)]
        others = [name for name in job.nodes if name not in job.claims]
        if others and job.plan["racy"] and rng.random() < 0.2:
            words += ["--to", ",".join(rng.sample(others, rng.randint(1, len(others))))]
        if job.plan["racy"] and rng.random() < 0.2:
            job.command(*words, kill_after=0.02 + rng.random())
        if job.command(*words, on=rng.choice(["head", "head", names[0]]), owned=True)["status"] != 0:
            job.calm.wait(rng.random() ** 2 * 2)
            job.command("undrain", *names)
            return
        if rng.random() < job.plan["power_off"]:
            for name in names:
                switch_off(job, name, "drained")
            restart(job, rng, names)
        else:
            job.calm.wait(rng.random() * 2)
            job.command("undrain", *names)


def owner(job, rng):
    """Takes a node back by SIGTERM to its agent, or by `drain --here`."""
    with job.claim(rng, 1, job.occupied()) as names:
        if not names or len(job.claims) >= len(job.nodes) - 1:
            return
        name, host = names[0], job.hosts[names[0]]
        if rng.random() < 0.5:
            if job.command("drain", "--here", on=name, wants_json=False, owned=True, nodes=names)["status"] != 0:
                job.command("undrain", name)
                return
        else:
            event = job.note("sigterm", node=name)
            send(host.having("agent"), signal.SIGTERM)
            event["left"] = job.wait_until(lambda: not host.having("agent"), PATIENCE, 0.02)
            event["end"] = time.time()
            if not event["left"]:
                return
        switch_off(job, name, "drained")
        restart(job, rng, names)


def plague(job, rng):
    """The health checks of some nodes, or of all, fail for a while."""
    with job.claim(rng, rng.choice([1, 2, 2, len(job.nodes)])) as names:
        event = job.note("sick", nodes=names, room=len(job.claims) < len(job.nodes))
        for name in names:
            job.hosts[name].path("/run/sick").touch()
        event["drained"] = job.wait_until(
            lambda: all(node_state(job, name) == "drained" for name in names), 100 if event["room"] else 5, 0.3
        )
        event["end"] = time.time()
        for name in names:
            job.hosts[name].path("/run/sick").unlink()
        if event["drained"]:
            for name in names:
                switch_off(job, name, "drained")
            restart(job, rng, names)
        elif names:
            time.sleep(2)
            job.command("undrain", *names)


def mover(job, rng):
    places = job.places()
    ranks = rng.sample(range(job.plan["ranks"]), min(job.plan["ranks"], rng.choice([1, 1, 2, 3])))
    if rng.random() < 0.3:
        ranks = [rank for rank, node in places.items() if node == places.get(ranks[0])] or ranks
    job.command(
        "move",
        *ranks,
        "--to",
        rng.choice(job.nodes),
        *order_options(job, rng),
        kill_after=0.02 + rng.random() if job.plan["racy"] and rng.random() < 0.1 else None,
    )


def shuttle(job, rng):
    """Moves one or two ranks at a time, and to a node that is open, for the sake of many moves."""
    places = job.places()
    rank = rng.randrange(job.plan["ranks"])
    ranks = {rank, rng.choice([rank, rank ^ 1])} & places.keys()
    if ranks:
        job.command(
            "move",
            *ranks,
            "--to",
            rng.choice([name for name in job.nodes if name != places.get(rank)]),
            "--method",
            rng.choice(["stop-and-copy", "pre-copy"] * 3 + ["replay"]),
        )


def meddler(job, rng):
    job.calm.wait(rng.random() * 3)
    choice = rng.choice(["cancel", "cancel one", "dry-run", "no-wait", "undrain", "join"])
    if choice.startswith("cancel"):
        job.command("cancel", *[rng.choice(job.nodes)] * (choice != "cancel"))
    elif choice == "dry-run":
        job.command("drain", rng.choice(job.nodes), "--dry-run")
    else:
        with job.claim(rng) as names:
            if names and choice != "undrain":
                job.command("drain", *names, "--no-wait", *order_options(job, rng))
                job.calm.wait(rng.random() ** 2 * 2)
            if names and choice == "join":
                job.command("drain", *names, *order_options(job, rng), owned=True)
            if names:
                job.command("undrain", *names)


def deserter(job, rng):
    """Kills its drain command, and only watches."""
    with job.claim(rng, 1, job.occupied()) as names:
        if not names:
            return
        job.command("drain", *names, "--bandwidth", "20MB/s", kill_after=0.3 + rng.random() / 2)
        if node_state(job, names[0]) in ("draining", "drained"):
            event = job.note("deserted", node=names[0])
            event["drained"] = bool(job.wait_until(lambda: node_state(job, names[0]) == "drained", 90, 0.5))
        job.command("undrain", *names)


def watcher(job, rng):
    job.command("status")
    job.calm.wait(1)


def signaller(job, rng):
    def counts():
        found = []
        for rank in range(job.plan["ranks"]):
            text = (ROOT / f"records/log.{rank}").read_bytes()
            at = text.rfind(b"\nG ")
            found.append(int(text[at + 3 : text.find(b"\n", at + 1)]) if at >= 0 else 0)
        return found

    if job.step() < 1 or (ROOT / "records/stop").exists():
        return
    before = min(counts())
    event = job.note("signal")
    if job.slurm:
        job.slurm.command("scancel", f"--signal={rng.choice(['USR1', 'USR2', 'XCPU'])}", f"{JOB_ID}.0")
    else:
        job.launcher.send_signal(rng.choice([signal.SIGUSR1, signal.SIGUSR2]))
    event["seen"] = job.wait_until(lambda: min(counts()) > before, 100, 0.5)  # else two could merge


def messenger(job, rng):
    """Sends numbered real-time signals to the pid that the status gives for a rank."""
    status = job.command("status")
    ranks = (status["answer"] or {}).get("ranks", [])
    moving = {move.get("rank") for move in (status["answer"] or {}).get("moves", [])}
    if not ranks:
        return
    rank = rng.choice([rank for rank in ranks if rank["rank"] in moving] or ranks)
    for pid in job.hosts[rank["node"]].having("rank"):
        if re.search(rf"NSpid:\t\d+\t{rank['pid']}\t", proc(pid, "status")):
            event = job.note("numbered signals", rank=rank["rank"], node=rank["node"], asked=status["time"], sent=[])
            while len(event["sent"]) < 100 and queue_signal(
                pid, signal.SIGRTMIN + 3, number := next(job.signal_numbers)
            ):
                event["sent"].append([number, time.time()])
                time.sleep(0.01)


def suspender(job, rng):
    """Ctrl-Z and fg."""
    job.calm.wait(rng.random() * 6)
    if job.step() < 1 or job.calm.is_set():
        return
    with job.fault("suspend"):
        job.paused.add("job")
        job.launcher.send_signal(signal.SIGTSTP)
        time.sleep(rng.choice([0.05, 0.3, 1, 4]))
        job.launcher.send_signal(signal.SIGCONT)
        job.paused.discard("job")


def sleeper(job, rng):
    """Stops the launcher, as a slow terminal would."""
    job.calm.wait(rng.random() * 4)
    launcher = job.launcher
    with job.fault("pause", node="head"):
        launcher.send_signal(signal.SIGSTOP)
        job.calm.wait(duration(job, rng))
        launcher.send_signal(signal.SIGCONT)


def _has_printed(job):
    """Until then, a launcher that was started later may attach first."""
    return (ROOT / f"records/stdout.{job.launcher.event['number']}").stat().st_size


def usurper(job, rng):
    """Kills or replaces the launcher, and attaches."""
    if job.calm.wait(rng.random() * 4) or not _has_printed(job) or (ROOT / "records/stop").exists():
        return
    with job.fault("launcher"):
        with job.launcher_lock:
            old = job.launcher
            old.event["ousted"] = True
            if killed := rng.random() < 0.7:
                old.event["killed"] = True
                old.send_signal(rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGHUP]))
                old.wait()
        job.calm.wait(killed * rng.random() ** 2 * 5)
        with job.launcher_lock:
            # A pipe has no way to go on after a launcher that dies with its node.
            seats = [name for name in job.occupied() if job.hosts[name].init and job.plan["input"] != "pipe"]
            attach(job, rng.choice(["head", *seats]))
        job.wait_until(lambda: _has_printed(job), 30)
