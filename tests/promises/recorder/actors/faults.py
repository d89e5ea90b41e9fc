"""Faults that the job must survive."""

import contextlib
import signal
import time

from ..lab import proc, send, shell
from .common import (
    attach,
    await_log_line,
    await_return,
    between,
    duration,
    node_state,
    order_options,
    reset_connections,
    restart,
    switch_off,
    switch_on,
)


def pauser(job, rng):
    job.calm.wait(rng.random() * 4)
    name, roles = rng.choice(job.nodes), rng.choice([["agent"], ["rank"], ["agent", "rank"], ["agent", "rank"]])
    host = job.hosts[name]
    with job.fault("pause", node=name, roles=roles):
        job.paused.add(name)
        for role in roles:
            send(host.having(role), signal.SIGSTOP)
        job.calm.wait(duration(job, rng))
        for role in reversed(roles):
            send(host.having(role), signal.SIGCONT)
        job.paused.discard(name)


def cutter(job, rng):
    job.calm.wait(rng.random() * 4)
    names = rng.sample(list(job.hosts), len(job.hosts))
    shape = rng.choice(["one", "one", "pair", "halves", "loss", "reset"])
    split = len(names) // 2 if shape == "halves" else 1
    here, there = names[:split], names[split : 2 if shape == "pair" else None]
    ways = rng.choice([[(here, there)], [(there, here)], [(here, there), (there, here)]])
    with job.fault("cut", shape=shape, ways=ways):
        if shape == "reset":
            return reset_connections(job, here[0])
        job.lab.drop(
            "cutter", *(between(job, *way) + " numgen random mod 100 < 10" * (shape == "loss") for way in ways)
        )
        job.calm.wait(duration(job, rng))
        job.lab.drop("cutter")


def ambusher(job, rng):
    """Strikes at a party of a move just as a phase begins, above all the commit, which chance seldom meets."""
    cue = rng.choice(
        [
            "the state is sent",
            "the state is sent",
            "the process is rebuilt",
            "commit begins",
            "commit begins",
            "committed",
            "flush begins",
            "freeze begins",
            "replay begins|its twin runs",
            "resume begins",
        ]
    )
    agents = {name: job.hosts[name].having("agent") for name in job.nodes}
    logger, match = await_log_line(job, rf"rank \d+ (?:to|from) (\w+): .*(?:{cue})", 5)
    if not match or not {logger, match[1]} <= agents.keys():  # a machine may have joined meanwhile
        return
    parties = [logger, match[1]]
    victim = rng.choice(parties)
    job.paused.add(victim)
    send(agents[victim], signal.SIGSTOP)  # holds the instant, for the slower faults too
    how = rng.choice(["pause", "pause", "isolate", "part", "part", "reset", "cancel"])
    with job.fault("cut" if how != "pause" else "pause", shape=how, node=victim, cue=cue):
        others = [name for name in (job.hosts if how == "isolate" else parties) if name != victim]
        ways = [between(job, [victim], others), between(job, others, [victim])]
        if how in ("isolate", "part"):
            job.lab.drop("ambusher", *rng.choice([ways, ways, ways[:1], ways[1:]]))
        elif how == "reset":
            reset_connections(job, victim)
        elif how == "cancel":
            job.aside(job.command, "cancel")
            time.sleep(0.1)
        else:
            job.calm.wait(duration(job, rng))
        send(agents[victim], signal.SIGCONT)
        job.paused.discard(victim)
        if how in ("isolate", "part"):
            job.calm.wait(duration(job, rng))
            job.lab.drop("ambusher")


def staller(job, rng):
    """The file server stands still."""
    job.calm.wait(rng.random() * 6)
    with job.fault("pause", node="file server"):
        send(job.lab.file_servers(), signal.SIGSTOP)
        job.calm.wait(duration(job, rng))
        send(job.lab.file_servers(), signal.SIGCONT)


def second_network(job, rng):
    """Fails for one node or for all, perhaps for good."""
    job.calm.wait(rng.random() * 5)
    host = job.hosts[rng.choice(job.nodes)]
    shape = rng.choice(["all", "node", "deaf", "down"])
    matches = {
        "all": ["ip saddr 10.91.0.0/24"],
        "deaf": [f"ip daddr {host.address(1)}"],
        "down": [],
        "node": [f"ip {end} {host.address(1)}" for end in ("saddr", "daddr")],
    }[shape]

    def set_link(state):
        with contextlib.suppress(RuntimeError):  # the host may be off
            shell(f"nsenter -t {host.init} -n ip link set eth1 {state}")

    with job.fault("second network", shape=shape, node=host.name):
        job.lab.drop("second", *matches)
        if shape == "down":
            set_link("down")
        if not job.calm.wait(rng.choice([2, 6, 15, 100])) or rng.random() < 0.3:
            job.lab.drop("second")
            set_link("up")
        else:
            job.note("second network stays down")


def rot(job, rng):
    """The disk of a node fails, which the program itself does not use. The node is drained, and gets a new one."""
    among = job.occupied() if rng.random() < 0.7 else job.nodes
    if job.plan["after_drains"]:  # the disk is that of the source or the destination, just afterwards
        source = rng.choice(job.occupied())
        moves = (job.command("drain", source)["answer"] or {}).get("moves", [])
        among = [source, *(move["to"] for move in moves if move["outcome"] == "committed")]
        job.command("undrain", source)
    with job.claim(rng, 1, among) as names:
        if not names:
            return
        name, how = names[0], rng.choice(["dead", "read-only", "hung", "full"])
        event = job.note("rot", node=name, how=how, ranks=name in job.occupied())
        if job.plan["detached"] and not job.launcher.event.get("killed"):
            job.launcher.event.update(ousted=True, killed=True)
            job.launcher.kill()
            time.sleep(6)
        job.hosts[name].break_disk(how)
        if not event["ranks"]:  # it may be chosen as a destination
            with job.claim(rng, 1, job.occupied()) as sources:
                order = job.command("drain", *sources, "--timeout", 90)
                event["hindered"] = order["errors"] if order["status"] else ""
                job.command("undrain", *sources)
        job.calm.wait(rng.random() * 3)
        if "--health-command" in job.plan["options"] and how in ("dead", "read-only"):
            event["drained"] = bool(job.wait_until(lambda: node_state(job, name) == "drained", 40, 0.5))
        else:
            order = job.command("drain", name, "--timeout", 30)
            event.update(drained=order["status"] == 0, errors=order["errors"])
        event["end"] = time.time()
        if event["drained"]:
            switch_off(job, name, "drained")
            switch_on(job, rng, name, empty=True)
            await_return(job, rng, name)
        else:
            job.calm.set()
            job.hosts[name].break_disk("thawed")
        if job.launcher.event.get("killed"):
            attach(job, "head")
            time.sleep(1)


def sniper(job, rng):
    """Switches an empty node off, often while a rank is on its way there, or kills only its agent."""
    with job.claim(rng, 1, [name for name in job.nodes if name not in job.occupied()]) as names:
        if not names or job.step() < 1:
            return
        name, host = names[0], job.hosts[names[0]]
        ranks = rng.sample(range(job.plan["ranks"]), rng.randint(1, 2))
        thread = job.aside(
            job.command, "move", *ranks, "--to", rng.choice([name, name, *job.nodes]), *order_options(job, rng)
        )
        agent = host.having("agent")
        await_log_line(
            job, rng.choice(["", "pre-copy begins", "; copy begins", "twin", "flush begins", "state is sent"]), 2
        )
        time.sleep(rng.random() ** 4 * 0.3)
        with job.fault("snipe", node=name) as event:
            job.paused.add(name)
            send(agent, signal.SIGSTOP)
            time.sleep(0.3)  # a rank that runs there will have said so
            event["spared"] = name in job.occupied()
            if event["spared"]:
                send(host.having("agent"), signal.SIGCONT)
            elif rng.random() < 0.3 and not job.plan["ssh"] and name in job.services:
                job.note("power-off", node=name, why="destination", only_agent=True)
                send(host.having("agent"), signal.SIGKILL)
                job.services[name].wait()
                job.start_service(name)
            else:
                switch_off(job, name, "destination")
            job.paused.discard(name)
        if not host.init:
            restart(job, rng, names)
        thread.join()


def reaper(job, rng):
    """Kills one arriving process on a node without ranks, as the kernel does when memory runs out."""
    name, match = await_log_line(job, rf"rank \d+ from \w+: {rng.choice(['the process is rebuilt', 'prepared'])}", 5)
    if not match or name in job.occupied():
        return
    host = job.hosts[name]
    with job.fault("pause", node=name):
        send(agent := host.having("agent"), signal.SIGSTOP)
        time.sleep(0.3)  # a rank that runs there will have said so
        sizes = {pid: int((proc(pid, "statm") or "0 0").split()[1]) for pid in host.having("rank")}
        if sizes and name not in job.occupied():
            job.note("power-off", node=name, why="destination", only_arrival=True)
            send([rng.choice([max(sizes, key=sizes.get), rng.choice(list(sizes))])], signal.SIGKILL)
        send(agent, signal.SIGCONT)
