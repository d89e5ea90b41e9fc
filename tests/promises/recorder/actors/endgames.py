"""The finales of scenarios/endurance.py. Many are a scenario's whole course."""

import os
import re
import signal
import time

from ..driver import PATIENCE, RECORDS
from ..lab import ROOT, proc, send, shell
from .common import between, node_state, switch_off
from .finales import failure
from .operators import signaller
from .racers import LONG_TIMEOUT

_RACERS = ["hasty_mover", "hasty_mover", "hasty_drainer"]


def _seconds(job):
    return 4 if job.plan["short"] else 10


def _expect(job, condition, what):
    if not job.wait_until(condition, PATIENCE) and not job.ended.is_set():
        job.note_stuck(what)


def _keys_read(job):
    return sum(map(int, re.findall(r"^I \d+ (\d+) ", (RECORDS / "log.0").read_text(), re.M)))


def last_words(job, rng, threads):
    """Rank 0 must get all that was typed."""
    job.settle(threads)
    job.note("typed", bytes=job.keyboard.typed)
    _expect(job, lambda: _keys_read(job) >= job.keyboard.typed, "the job's input")


def fill_the_record(job, rng, threads):
    """However slow the machine is, each forgery must find its material."""
    job.dismiss(threads)
    _expect(job, lambda: job.step() > 64, "the job's first steps")
    signaller(job, rng)
    last_words(job, rng, threads)


def tour(job, rng, threads):
    """Once the trouble is over each node has room for the whole job: no slot stays booked."""
    job.dismiss(threads)
    for name in job.nodes:
        orders = [["undrain", name], ["move", *range(job.plan["ranks"]), "--to", name]]
        _expect(job, lambda orders=orders: all(job.command(*words)["status"] == 0 for words in orders),
                f"the job's move to {name}")
    last_words(job, rng, threads)


def drain_each(job, rng, threads):
    job.dismiss(threads)
    for name in job.nodes:
        job.command("undrain", *job.nodes, due=0)
        job.command("drain", name, "--timeout", LONG_TIMEOUT, due=0)
    job.settle(threads)


def reclaim_all_but_one(job, rng, threads):
    for name in rng.sample(job.nodes, len(job.nodes) - 1):
        time.sleep(rng.uniform(0, _seconds(job) / 5))
        if not any(job.command("drain", name, owned=True, due=due)["status"] == 0 for due in [None] * 4 + [0]):
            break
        switch_off(job, name, "drained")
    job.settle(threads)


def summon(job, rng, threads):
    sick, *reclaimed = rng.sample(job.nodes, 4)
    event, notices = job.note("sick", nodes=[sick], room=True), {}
    job.hosts[sick].path("/run/sick").touch()
    for name in reclaimed:
        time.sleep(rng.choice([0, _seconds(job) / 3]) * rng.random())
        notices[name] = job.note("sigterm", node=name)
        send(job.hosts[name].having("agent"), signal.SIGTERM)
    event.update(drained=job.wait_until(lambda: node_state(job, sick) == "drained", PATIENCE), end=time.time())
    if event["drained"]:
        switch_off(job, sick, "drained")
    for name, notice in notices.items():
        host = job.hosts[name]
        notice.update(left=job.wait_until(lambda host=host: not host.having("agent"), PATIENCE), end=time.time())
        if notice["left"]:
            switch_off(job, name, "drained")
    job.settle(threads)


def _kill_destination(job, name, delay):
    time.sleep(delay)
    job.note("power-off", node=name, why="destination", only_agent=True)
    send(job.hosts[name].having("agent"), signal.SIGKILL)


def kill_destinations(job, rng, threads):
    """At this rate no rank's memory can have arrived by then."""
    for name in rng.sample(job.nodes[2:], 4):
        killer = job.aside(_kill_destination, job, name, rng.uniform(0, 1))
        job.command("status")
        job.command("move", 0, 1, 2, "--to", name, "--bandwidth", "0.2MB/s", due=1)
        job.command("status")
        killer.join()
    job.command("drain", job.nodes[0], due=0)
    job.settle(threads)


def kill_something(job, rng, threads):
    time.sleep(rng.uniform(0.3, 2))
    kind, name = rng.choice(["agent", "node", "rank"]), rng.choice(job.nodes)
    if kind == "rank":
        rank = rng.choice(job.command("status")["answer"]["ranks"])
        job.note("power-off", node=rank["node"], why="crash", rank=rank["rank"])
        send([pid for pid in job.hosts[rank["node"]].having("rank")
              if re.search(rf"NSpid:\t\d+\t{rank['pid']}\t", proc(pid, "status"))], signal.SIGKILL)
    else:
        job.note("power-off", node=name, why="crash", how=kind)
        send(job.hosts[name].having("agent", *["rank"] * (kind == "node")), signal.SIGKILL)
    time.sleep(1)
    job.settle(threads)


def _kill_launcher(job, seconds):
    job.launcher.event.update(ousted=True, killed=True)
    with job.fault("launcher"):
        job.launcher.kill()
        job.launcher.wait()
        time.sleep(seconds)


def _printed(job, stream):
    return (RECORDS / f"{stream}.{job.launcher.event['number']}").read_text()


def kill_launchers(job, rng, threads):
    for _ in range(3):
        time.sleep(rng.uniform(0, _seconds(job) / 4))
        _kill_launcher(job, rng.uniform(0, _seconds(job) / 4))
        job.start_launcher(["attach"])
        _expect(job, lambda: _printed(job, "stdout"), "the job's output")
    job.settle(threads)


def _take_over_input(job, stdin):
    """Attaches with that input. If ferry refuses it, gives the rest from where ferry says."""

    def refusal():
        return re.search(r"beyond the (\d+) bytes", _printed(job, "stderr"))

    job.start_launcher(["attach"], stdin=stdin)
    job.launcher.event["ousted"] = True
    typed = job.keyboard.typed
    _expect(job, lambda: refusal() or _keys_read(job) > typed, "the job's input, or a refusal")
    if found := refusal():
        job.keyboard.replace(int(found[1]))
        job.start_launcher(["attach", "--rest-of-input"])
        typed = job.keyboard.typed
        _expect(job, lambda: _keys_read(job) > typed, "the rest of the job's input")
    job.launcher.event["ousted"] = False


def hand_input_over(job, rng, threads):
    for _ in range(6):
        time.sleep(rng.uniform(0, _seconds(job) / 6))
        _kill_launcher(job, rng.uniform(0, _seconds(job) / 20))
        with open(rng.choice([os.devnull, __file__])) as other:
            _take_over_input(job, rng.choice([None, other]))
    last_words(job, rng, threads)


def interrupt(job, rng, threads):
    job.settle(threads)
    threads += job.start_actors(_RACERS)
    time.sleep(rng.uniform(0, 1))
    failure(job, rng, threads)


def try_usages(job, rng, threads):
    def ask(due, *words, **how):
        job.command(*words, due=due, **how)["kind"] = "usage"

    for due, *words in [(7, "sh", "-c", "exit 7"), (128 + 11, "sh", "-c", "kill -SEGV $$"), (127, "./missing"),
                        (126, "/dev/null"), (2, "--spares", 2, "true"), (110, "--timeout", 1, "sleep", 100),
                        (3, *job.program(job.plan["mpi"], ROOT / "missing"))]:
        ask(due, "run", "--local", 2, "-n", 3, "--bind-to", "none", *words, wants_json=False)
    for due, *words in [(2, "drain"), (2, "drain", "nowhere"), (2, "move", 0), (2, "move", 99, "--to", "n1"),
                        (2, "move", 0, "--to", "nowhere"), (2, "drain", "n0", "--bandwidth", "fast"), (0, "check"),
                        (1, "drain", "n0", "--job", "other")]:
        ask(due, *words)
    for due, *words in [(0, "status", "--job", "audited"), (0, "move", 0, "--to", "n0"), (0, "drain", "n0"),
                        (0, "drain", "n0"), (1, "drain", "n1"), (1, "move", 0, "--to", "n0"),
                        (0, "undrain", "n0", "n1"), (0, "move", 0, 1, "--to", "n0")]:
        job.command(*words, due=due)
    job.settle(threads)


def snuff_source(job, rng, threads):
    """Its ranks cannot leave in time, so the error must name just these."""
    name = rng.choice(list(job.places().values()))
    job.command("drain", name, "--no-wait", "--bandwidth", "0.2MB/s", due=0)
    time.sleep(rng.uniform(0, 1))
    job.note("lost ranks", node=name, ranks=[rank for rank, place in job.places().items() if place == name])
    switch_off(job, name, "crash")
    job.ended.wait(PATIENCE)


def banish(job, rng, threads):
    time.sleep(rng.uniform(0.3, 2))
    name = rng.choice(job.nodes)
    others = [other for other in job.hosts if other != name]
    job.note("power-off", node=name, why="crash", how="exile")
    job.lab.drop("for good", between(job, [name], others), *[between(job, others, [name])] * (rng.random() >= 0.3))
    job.settle(threads)
    job.stop()
    # A node that has every rank has lost only its launcher, and the job rightly goes on there.
    if job.ended.wait(PATIENCE) and set(job.places().values()) == {name}:
        job.command("stop", on=name, wants_json=False)


def _part_two_neighbours(job, rng, threads):
    pair = rng.sample(job.nodes, 2)
    for rank, name in enumerate(pair):
        job.command("move", rank, "--to", name, due=0)
    threads += job.start_actors(["bystander_mover", "eager_watcher"])
    time.sleep(rng.uniform(0, 1))
    return pair


def cleave(job, rng, threads):
    here, there = ([name] for name in _part_two_neighbours(job, rng, threads))
    with job.fault("rift", ways=[here, there], fatal=True):
        job.lab.drop("for good", *[between(job, here, there), between(job, there, here)][: rng.choice([1, 2])])
        time.sleep(rng.uniform(0, 1))
        job.dismiss(threads)
        job.ended.wait(PATIENCE)


def shrink_port(job, rng, threads):
    name, _ = _part_two_neighbours(job, rng, threads)
    job.note("narrows stay", node=name)
    with job.fault("narrows"):
        shell(f"ip link set {name}.0.1 mtu 1000")
        step = job.step()
        _expect(job, lambda: job.step() > step + 200 // job.plan["ranks"], "the job, behind a small port")
        threads += job.start_actors(["hasty_mover", "hasty_drainer", "signaller", "typist"])
        time.sleep(_seconds(job))
        tour(job, rng, threads)
