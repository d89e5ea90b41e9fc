"""What ends a job in place of the plain stop."""

import itertools
import signal
import time
from collections import Counter

from .. import homes
from ..lab import DISK, ROOT, send, shell
from .common import await_log_line, between, hash_of, order_options, switch_off, switch_on


def crash(job, rng, threads):
    """A node with ranks loses power in the midst of moves. It may come back."""
    name = None
    while not name and not job.ended.is_set():
        busy = [name for name in job.occupied() if job.hosts[name].init]
        name = rng.choice([name for name in busy if name in job.claims] or busy or [None])
        time.sleep(rng.random() * 0.3)
    how, host = rng.choice(["power", "power", "reboot", "agent", "exile", "coma"]), job.hosts[name]
    if how in ("power", "reboot"):
        switch_off(job, name, "crash")
    else:
        job.note("power-off", node=name, why="crash", how=how)
    job.calm.set()
    if how == "reboot":
        time.sleep(rng.random() * 5)
        switch_on(job, rng, name)
    elif how == "agent":
        send(host.having("agent"), signal.SIGKILL)
    elif how != "power":  # it is back at about the node timeout, or well after
        others = [other for other in job.hosts if other != name]
        job.paused.add(name)
        if how == "exile":
            job.lab.drop("exile", between(job, [name], others), between(job, others, [name]))
        else:
            send(host.having("agent", "rank"), signal.SIGSTOP)
        time.sleep(job.plan["node_timeout"] + rng.choice([-1, 0, 1, 2, 10]) + rng.random())
        job.lab.drop("exile")
        send(host.having("agent", "rank"), signal.SIGCONT)
        job.paused.discard(name)
    job.settle(threads)


def rift(job, rng, threads):
    """Two nodes cannot reach each other any more, while drains go on."""
    here, there = ([name] for name in rng.sample((job.occupied() + job.nodes)[: max(2, len(job.occupied()))], 2))
    with job.fault("rift", ways=[here, there]):
        job.lab.drop("rift", *[between(job, here, there), between(job, there, here)][: rng.choice([1, 2])])
        job.ended.wait(rng.random() * 20)
        job.settle(threads)
        job.stop()
        job.ended.wait(150)


def failure(job, rng, threads):
    """The job is ended, or one of its ranks fails, in the midst of moves."""
    how, rank = rng.choice(job.plan["failures"]), rng.randrange(job.plan["ranks"])
    job.note("failure", how=how, rank=rank)
    if how == "stop":
        job.command("stop", wants_json=False)
    elif how == "scancel":
        job.calm.set()
        for name in job.nodes:
            job.note("sigterm", node=name)
        send([pid for name in job.nodes for pid in job.hosts[name].having("agent")], signal.SIGTERM)
    elif how.startswith("SIG"):
        job.launcher.send_signal(getattr(signal, how))
    else:
        (ROOT / f"records/fail.{rank}").symlink_to(how)
    if not job.ended.wait(150):
        job.note_stuck(f"the job, after {how}")


def unattended(job, rng, threads):
    """The job ends without a launcher. Drains go on, and only later somebody attaches."""
    job.launcher.event.update(ousted=True, killed=True)
    with job.fault("launcher"):
        job.launcher.kill()
        time.sleep(rng.random() * 8)
        job.stop()
        time.sleep(rng.random() * 10)
        job.start_launcher(["attach"])


def spread(job, rng, threads):
    """Waits in peace for crowded ranks to spread out."""

    def crowded():
        """Ranks that started on one node move together, and only if that was another node."""
        places, size = job.places(), job.plan["per_node"]
        counts = Counter(places.values())
        groups = Counter((node, job.nodes[rank // size]) for rank, node in places.items())
        room = size - min(counts[name] for name in job.nodes)
        return sorted(
            {node for (node, home), count in groups.items() if counts[node] > size and node != home and count <= room}
        )

    job.settle(threads)
    job.wait_until(lambda: not crowded(), 100, 0.5)
    job.note("spread", crowded=crowded(), places=job.places())
    job.command("status")
    job.command("history", last=True)


def cut_all_power(job):
    job.paused.add("job")
    for name in job.nodes:
        send(job.hosts[name].having("agent", "rank"), signal.SIGSTOP)
    places = job.places()
    for name in job.nodes:
        if job.hosts[name].init:
            switch_off(job, name, "crash")
    return places


def blackout(job, rng, threads):
    """All nodes lose power at one instant."""
    job.settle(threads)
    job.last_places, job.given_up = cut_all_power(job), []


def aftershock(job, rng, threads):
    """All nodes lose power as soon as a drain has succeeded, or in its midst."""
    job.settle(threads)
    words = ["drain", rng.choice(job.occupied()), *order_options(job, rng)]
    if rng.random() < 0.5:
        threads.append(job.aside(job.command, *words))
        job.calm.clear()
        await_log_line(job, rng.choice(["the state is sent", "commit begins", "committed"]), 10)
        time.sleep(rng.random() ** 3 * 0.2)
        job.last_places, job.given_up = {}, []
        cut_all_power(job)
        return
    order = job.command(*words)
    moves = (order["answer"] or {}).get("moves", [])
    job.last_places = cut_all_power(job) | {
        move["rank"]: move["to"] for move in moves if move["outcome"] == "committed"
    }
    job.given_up = words[1:2] * (order["status"] == 0)


def salvage(job):
    """After all power was lost: what the disks have under any name, and what `ferry recover` makes of that."""
    hashes = {}
    for name in set(job.nodes) - set(job.given_up):
        host = job.hosts[name]
        if host.init:
            host.power_off()
        host.boot(empty_disk=False)
        hashes[name] = [
            f"{hash_of(path.read_bytes()):x}"
            for path in host.path(DISK).rglob("*")
            if not path.is_symlink() and path.is_file() and path.stat().st_size < 250000
        ]
    job.note("all disks", hashes=hashes, last_places=list(job.last_places.items()))
    if job.plan["finale"] == "last_gasp":
        homes.note_trees(job, "before recovery")
    homes.restart_agents(job, empty=job.given_up)
    homes.recover(job)


def _has_been_drained(job, name):
    drains = [e["words"] for e in job.events if e["kind"] == "command" and e.get("owned") and e["status"] == 0]
    return any(name in itertools.takewhile(lambda word: word != "--to", words) for words in drains)


def cut_and_recover(job):
    """What has gone home must outlast a loss of power, and no older copy may come back over it."""
    for name in job.nodes:
        if job.hosts[name].init:
            if not _has_been_drained(job, name):  # then its files may be no safer than under mpirun
                shell(f"sync -f {job.hosts[name].path(DISK)}")
            job.hosts[name].power_off()
            job.services.pop(name, None)
    homes.restart_agents(job)
    homes.recover(job, by_names=True)


def patience(job, rng, threads):
    """Lasts until an actor calls for calm."""
    job.calm.wait()
    job.settle(threads)


def farewell(job, rng, threads):
    """The launcher is cut off or stopped just as the job ends, for less than the node timeout."""
    job.settle(threads)
    job.calm.clear()
    job.stop()
    await_log_line(job, rf"rank {rng.choice([0, job.plan['ranks'] - 2, job.plan['ranks'] - 1])}: ended", 5)
    how, seconds = rng.choice(["cut", "deaf", "mute", "pause"]), rng.choice([1, 4, 8, 14])
    with job.fault("launcher away", how=how) as event:
        send([job.launcher.pid], signal.SIGSTOP)  # holds the instant
        event["in_time"] = job.launcher.poll() is None
        deaf, mute = between(job, job.nodes, ["head"]), between(job, ["head"], job.nodes)
        job.lab.drop("farewell", *{"cut": [deaf, mute], "deaf": [deaf], "mute": [mute], "pause": []}[how])
        send([job.launcher.pid] * (how != "pause"), signal.SIGCONT)
        time.sleep(seconds)
        job.lab.drop("farewell")
        send([job.launcher.pid], signal.SIGCONT)
