"""Faults that last: of a file server, a name server, a disk or a part of a network."""

import contextlib
import re
import signal
import time

from ..lab import DISK, proc, send, shell
from ..site import NAME_SERVERS
from .common import await_log_line, await_return, between, switch_off, switch_on

LONGEST_HANG = 110  # seconds; several deadlines of a move


def _spares(job):
    return [name for name in job.nodes if name not in job.occupied()]


@contextlib.contextmanager
def _drain_meanwhile(job, rng, source, event):
    """The drain has no --timeout, as none has that no person orders. It is waited for at the end of the block."""
    words = ["drain", source, "--method", rng.choice(["stop-and-copy", "pre-copy", "replay"]), "--bandwidth", "30MB/s"]
    orders = []
    thread = job.aside(lambda: orders.append(job.command(*words, kill_after=LONGEST_HANG)))
    yield
    thread.join()
    event.update(status=orders[0]["status"], errors=orders[0]["errors"], end=time.time())


def _await_phase(job, rng):
    """Gives the source and the destination."""
    cue = rng.choice(["pre-copy begins|; copy begins", "flush begins", "; copy begins"])
    source, match = await_log_line(job, rf"rank \d+ to (\w+): .*(?:{cue})", 10)
    return source, match and match[1]


def _reopen(job, source):
    job.command("cancel")
    job.command("undrain", source)
    job.await_progress("the job, after a hang was over")


def hung_server(job, rng):
    """A file server that the program is done with hangs for a spare, a source or all, before or during a drain."""
    source, whom = rng.choice(job.occupied()), rng.choice(["spare", "spare", "source", "all"])
    names = {"spare": _spares(job)[:1], "source": [source], "all": job.nodes}[whom]
    early = rng.random() < 0.5

    def hang():
        send([job.site.project_clients[name] for name in names], signal.SIGSTOP)

    with job.fault(
        "hang", of="file server", whom=whom, source=source, early=early, healthy_spare=len(_spares(job)) > 1
    ) as event:
        if early:
            hang()
            job.calm.wait(rng.choice([0, 3]))
        with _drain_meanwhile(job, rng, source, event):
            if not early:
                _, destination = _await_phase(job, rng)
                names = [destination] if whom == "spare" and destination in _spares(job) else names
                hang()
        event["nodes"] = names
        send(job.site.project_clients.values(), signal.SIGCONT)
    _reopen(job, source)


def bad_destination(job, rng):
    """The disk that the ranks' files would go to is full, or hangs before or during the drain."""
    source, spares, how = (
        rng.choice(job.occupied()),
        _spares(job),
        rng.choice(["full", "hung", "hung later", "hung later"]),
    )
    if not spares:
        job.command("drain", source)
        job.command("undrain", source)
        return
    name = spares[0]
    if how == "full":  # with nothing whose removal would make room
        switch_off(job, name, "drained")
        switch_on(job, rng, name, empty=True)
        await_return(job, rng, name)
    with job.fault(
        "hang",
        of="disk",
        how=how,
        whom="spare",
        source=source,
        early=how != "hung later",
        healthy_spare=len(spares) > 1,
    ) as event:
        if event["early"]:
            job.hosts[name].break_disk(how)
        with _drain_meanwhile(job, rng, source, event):
            if not event["early"]:
                name = _await_phase(job, rng)[1] or name
                if name in spares:
                    job.hosts[name].break_disk("hung")
        event["nodes"] = [name]
        job.hosts[name].break_disk("thawed")
        for filler in job.hosts[name].path(DISK).glob("filler.*"):
            filler.unlink()
    _reopen(job, source)


def dead_name_server(job, rng):
    """The first of two dies for good, which is no excuse for anything. Or both do, which may cost moves."""
    job.site.dead_name_servers = NAME_SERVERS[: rng.choice([1, 1, 2])]
    event = job.note("fault" if len(job.site.dead_name_servers) > 1 else "outage", what="name server")
    job.calm.wait()
    event["end"] = time.time()


def _received(job, network, names=None):
    return sum(
        int(line.split()[1])
        for name in names or job.nodes
        if job.hosts[name].init
        for line in proc(job.hosts[name].init, "net/dev").splitlines()
        if f"eth{network}:" in line
    )


def half_dead_network(job, rng):
    """The second network still connects, but loses large packets or half of all, for good."""
    job.note("traffic", received=[_received(job, 0), _received(job, 1)])
    job.calm.wait(rng.random() * 8)
    where = rng.choice(
        [
            "ip saddr 10.91.0.0/24",
            *(f"ip {end} {job.hosts[rng.choice(job.occupied())].address(1)}" for end in ("saddr", "daddr")),
        ]
    )
    which = rng.choice([*(f"ip length gt {size}" for size in (80, 300, 300, 1200)), "numgen random mod 100 < 50"])
    with job.fault("second network", shape=f"{where} {which}"):
        job.lab.drop("half dead", f"{where} {which}")
        job.calm.wait()
    job.note("second network stays down")


def _links(job, rank):
    """The peers' addresses of that rank's TCP connections."""
    found = job.command("status")["answer"]["ranks"][rank]
    host = job.hosts[found["node"]]
    pids = [pid for pid in host.having("rank") if re.search(rf"NSpid:\t\d+\t{found['pid']}\t", proc(pid, "status"))]
    lines = shell(f"nsenter -t {host.init} -n ss -Htnp state established").splitlines()
    return [re.findall(r"10\.9\d\.0\.\d+", line)[-1] for line in lines for pid in pids if f"pid={pid}," in line]


def recovery(job, rng):
    """The second network fails, a move meets that, and another follows 30 s after it has been mended."""

    def move():
        rank = rng.randrange(job.plan["ranks"])
        name = rng.choice([name for name in job.nodes if name != job.places()[rank]])
        before = _received(job, 1, [name])
        moves = (job.command("move", rank, "--to", name, "--method", "stop-and-copy")["answer"] or {}).get("moves", [])
        moved = sum(move["bytes"] for move in moves if move["outcome"] == "committed")
        received = _received(job, 1, [name]) - before
        job.await_progress("the job, after a move")
        return dict(moved=moved, received=received, links=_links(job, rank) if moved else [])

    job.note("carriage", **move())
    with job.fault("second network", shape="all"):
        job.lab.drop("second", "ip saddr 10.91.0.0/24" + rng.choice(["", " ip length gt 300"]))
        move(), move()
        time.sleep(rng.choice([1, 15]))
        job.lab.drop("second")
    time.sleep(31)
    for _ in range(3):
        job.note("recovery", **move())


def narrows(job, rng):
    """The only path between two nodes with ranks loses large packets, for good."""
    here, there = ([name] for name in job.nodes[:2])
    with job.fault("narrows"):
        job.lab.drop("narrows", *(between(job, *way) + " ip length gt 1200" for way in [(here, there), (there, here)]))
        job.calm.wait()
    job.note("narrows stay")
