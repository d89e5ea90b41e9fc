"""Finales for deadlines, storms, bad spares and outages. Each is its scenario's whole course."""

import signal
import time

from ..driver import PATIENCE
from ..lab import proc, send, shell
from .common import between, node_state, restart, switch_off, switch_on

LINK_BYTES_A_SECOND = 100e6 / 8


def _sent(job, name):
    return next(int(line.split()[9]) for line in proc(job.hosts[name].init, "net/dev").splitlines() if "eth0:" in line)


def _give_notice(job, name, how, seconds):
    """Waits until the node may lose power, and then cuts that."""
    host, event = job.hosts[name], job.note("notice", node=name, how=how, seconds=seconds)
    if how == "SIGTERM":
        term = job.note("sigterm", node=name)
        send(host.having("agent"), signal.SIGTERM)
        service = job.services[name]
        done = job.wait_until(lambda: service.poll() is not None, PATIENCE, 0.02)
        term.update(left=done, end=time.time())
    elif how == "health":
        sick = job.note("sick", nodes=[name], room=True)
        host.path("/run/sick").touch()
        event["seconds"] += 1  # the command runs once a second
        done = job.wait_until(lambda: node_state(job, name) == "drained", PATIENCE, 0.2)
        sick.update(drained=done, end=time.time())
    else:
        words, on = (["--here"], name) if how == "here" else ([name], "head")
        order = job.command(
            "drain", *words, "--deadline", f"{seconds:.2f}", on=on, wants_json=how != "here", owned=True, nodes=[name]
        )
        done, event["errors"] = order["status"] == 0, order["errors"]
    event.update(done=bool(done), end=time.time())
    if done:
        switch_off(job, name, "drained")
    return event


def race_the_clock(job, rng, threads):
    """A plain copy first shows how many bytes a node's drain puts on its link."""
    source = job.places()[0]
    before = _sent(job, source)
    job.command("drain", source, "--method", "stop-and-copy", due=0)
    raw = (_sent(job, source) - before) / LINK_BYTES_A_SECOND
    job.command("undrain", source)
    for how in rng.sample(["command", "here", "SIGTERM", "health"], 3):
        job.await_progress("the job, between two notices")
        name = rng.choice(job.occupied())
        event = _give_notice(job, name, how, raw / 0.85 if how in ("command", "here") else job.plan["notice"])
        event["raw"] = raw
        if not event["done"]:
            break
        restart(job, rng, [name])
    job.settle(threads)


def reclaim_a_third(job, rng, threads):
    """The first node, which is the root of the job's tree, is often among them."""
    first, *others = job.occupied()
    victims = [first, *rng.sample(others, 3)] if rng.random() < 0.5 else rng.sample(others, 4)
    event, notices = job.note("storm", nodes=victims), []
    for name in victims:
        how = rng.choice(["command", "here", "SIGTERM", "health"])
        notices.append(job.aside(_give_notice, job, name, how, job.plan["notice"]))
        time.sleep(rng.random() ** 2 * 2 / 3)
    for notice in notices:
        notice.join()
    job.settle(threads)
    event.update(places=sorted(job.places().values()), end=time.time())


def overfill(job, rng, threads):
    """Two nodes are drained at once, and there is room for one at most. With --oversubscribe both must empty."""
    names = rng.sample(job.occupied(), 2)
    before = job.places()
    for words in [names[:1]] * (not job.plan["spares"]) + [names]:
        job.command("drain", *words, due=1)
    job.await_progress("the job, after a refused drain")
    job.note("overfilled", nodes=names, before=sorted(before.values()), after=sorted(job.places().values()))
    job.command("drain", *names, "--oversubscribe", owned=True, due=0)
    job.settle(threads)


def spoil_spares(job, rng, threads):
    source, spares = rng.choice(job.occupied()), job.nodes[job.plan["active"] :]
    sound = spares.pop(rng.randrange(len(spares)))
    kinds = {name: rng.choice(["cut", "slow"]) for name in spares}
    with job.fault("bad spares", kinds=kinds, sound=sound, source=source) as event:
        job.lab.drop("spares", *(between(job, [source], [name]) for name in spares if kinds[name] == "cut"))
        for name in (name for name in spares if kinds[name] == "slow"):
            shell(f"tc qdisc add dev {name}.0.1 root tbf rate 4mbit burst 64kb latency 50ms")
        order = job.command("drain", source, *rng.choice([[], ["--deadline", 30]]), owned=True)
        event.update(status=order["status"], errors=order["errors"], seconds=order["end"] - order["time"])
        job.lab.drop("spares")
    job.settle(threads)
    event["places"] = job.occupied()


def _silence(job, name, how, on):
    others = [other for other in job.hosts if other != name]
    if how == "hung":
        send(job.hosts[name].having("agent", "rank"), signal.SIGSTOP if on else signal.SIGCONT)
    else:
        ways = [(job.hosts, job.hosts)] if how == "switch" else [([name], others), (others, [name])]
        job.lab.drop("silence", *(between(job, *way) for way in ways if on))


def long_silence(job, rng, threads):
    name, how = rng.choice(job.occupied()), rng.choice(["switch", "switch", "cut", "hung"])
    with job.fault("outage", node=name, how=how):
        _silence(job, name, how, True)
        job.calm.set()
        job.ended.wait(rng.uniform(70, 100))
        _silence(job, name, how, False)
    job.settle(threads)
    source = rng.choice(job.occupied())
    job.wait_until(lambda: job.command("undrain", *job.nodes)["status"] == 0, 30, 1)
    job.command("drain", source, owned=True, due=0)


def certain_death(job, rng, threads):
    job.dismiss(threads)
    name = rng.choice(job.occupied())
    if rng.random() < 0.5:
        job.note("power-off", node=name, why="crash", how="agent")
        send(job.hosts[name].having("agent"), signal.SIGKILL)
    else:
        switch_off(job, name, "crash")
        switch_on(job, rng, name)
    job.note("certain death", node=name)
    job.ended.wait(PATIENCE)


def wake_too_late(job, rng, threads):
    job.dismiss(threads)
    name, how = rng.choice([job.nodes[0], *job.occupied()]), rng.choice(["hung", "cut"])
    job.note("power-off", node=name, why="crash", how="coma")
    _silence(job, name, how, True)
    time.sleep(12)
    event = job.note("revenant", node=name, waited=not job.ended.is_set())
    job.command("set", "node-timeout", 5, due=0)
    event["ended"] = job.ended.wait(30)
    time.sleep(rng.choice([0, 3, 12]))
    _silence(job, name, how, False)
    event["woke"] = time.time()
    time.sleep(20)
    event["ranks"] = len(job.hosts[name].having("rank"))
    event["states"] = [(job.command("status", on=on)["answer"] or {}).get("state") for on in ("head", name)]


def recover_health(job, rng, threads):
    sick = job.note("sick", nodes=job.nodes, room=False)
    for name in job.nodes:
        job.hosts[name].path("/run/sick").touch()
    time.sleep(6)
    for name in job.nodes:
        job.hosts[name].path("/run/sick").unlink()
    sick["end"] = time.time()

    def closed():
        return [name for name in job.nodes if node_state(job, name) not in ("active", "spare")]

    job.wait_until(lambda: not closed(), 100, 3)
    job.note("convalescence", closed=closed(), since=sick["end"])
    job.command("drain", job.occupied()[0], due=0)
    job.settle(threads)
