"""What happens between two waves."""

import signal
import time
from random import Random

from .. import homes
from ..driver import RECORDS, Driver
from ..lab import send
from .common import await_log_line, between, duration, reset_connections, switch_off

_COMMIT = r"rank (\d+) to (\w+): committed"


def _send_on_errand(job: Driver) -> None:
    if "diary" in job.plan["load"]["with"]:
        job.note("errand")
        (RECORDS / "errand").touch()


def errand_boy(job: Driver, rng: Random) -> None:
    """Has the ranks use each other's local files by name, mostly at some point of a wave."""
    await_log_line(job, rng.choice([_COMMIT, _COMMIT, "commit begins", "flush begins", "wave 2"]), rng.uniform(1, 8))
    time.sleep(rng.random() ** 3 * 0.3)
    _send_on_errand(job)


def _part(job: Driver, rng: Random, source: str, destination: str) -> None:
    with job.fault("cut", shape="between waves", node=source):
        ways = [between(job, [source], [destination]), between(job, [destination], [source])]
        job.lab.drop("waves", *rng.choice([ways, ways[:1], ways[1:]]))
        job.calm.wait(duration(job, rng) + rng.choice([0, 0, 9]))
        job.lab.drop("waves")


def _pause(job: Driver, rng: Random, name: str) -> None:
    roles = rng.choice([["agent"], ["rank"], ["agent", "rank"]])
    with job.fault("pause", node=name, roles=roles):
        send(job.hosts[name].having(*roles), signal.SIGSTOP)
        job.calm.wait(duration(job, rng))
        for node in job.nodes:  # a stop may have moved with its rank
            send(job.hosts[node].having("agent", "rank"), signal.SIGCONT)


def _thwart(job: Driver, rng: Random, source: str, destination: str) -> None:
    """Makes the next attempts fail, so that the ranks that have left must come back."""
    with job.fault("cut", shape="reset", node=source):
        for _ in range(rng.randint(1, 4)):
            if await_log_line(job, rf"to {destination}: .*copy begins", 3)[1]:
                reset_connections(job, source)


def wave_breaker(job: Driver, rng: Random) -> None:
    source, match = await_log_line(job, _COMMIT, 5)
    if not match:
        return
    destination = match[2]
    time.sleep(rng.random() ** 3 * 0.3)
    if rng.random() < 0.5:
        _send_on_errand(job)
    how = rng.choice(["part", "pause", "thwart", "thwart", "cancel", "drain", "move", "nothing"])
    if how == "part":
        _part(job, rng, source, destination)
    elif how == "pause":
        _pause(job, rng, rng.choice([source, destination]))
    elif how == "thwart":
        _thwart(job, rng, source, destination)
    elif how == "cancel":
        job.command("cancel")
    elif how == "move":
        job.command("move", match[1], "--to", rng.choice(job.nodes))
    elif how == "drain":
        with job.claim(rng, 1, [destination]) as names:
            if names:
                job.command("drain", *names, "--method", "waves", "--timeout", 60, owned=True)
                job.command("undrain", *names)


def _end_job(job: Driver, rng: Random, how: str, nodes: list[str]) -> None:
    rank = rng.choice([rank for rank, node in job.places().items() if node in nodes])
    job.note("failure", how=how, rank=rank)
    if how == "stop":
        job.command("stop", wants_json=False)
    else:
        (RECORDS / f"fail.{rank}").symlink_to(how)


def end_halfway(job: Driver, rng: Random, threads: list) -> None:
    job.settle(threads)
    job.calm.clear()
    source, orders = rng.choice(job.occupied()), []

    def drain() -> None:
        orders.append(job.command("drain", source, "--method", "waves", "--bandwidth", "10MB/s"))
        job.calm.set()

    threads.append(job.aside(drain))
    match = await_log_line(job, _COMMIT, 60)[1]
    destination = match[2] if match else source
    time.sleep(rng.uniform(0.1, 1.5))
    if rng.random() < 0.4:
        _send_on_errand(job)
    cue = rng.choice(["", "flush begins", "the state is sent", "commit begins", "way back", "end"])
    if cue == "way back":
        reset_connections(job, source)
        cue = rf"to {source}: .*" + rng.choice(["prepare begins", "the state is sent", "commit begins", "committed"])
    await_log_line(job, "(?!)" if cue == "end" else cue, 60 if cue == "end" else 5)
    how = rng.choice(["power"] * 4 + ["agent", "agent", "stop", "kill"])
    victims = sorted(set(rng.choice([[source], [destination], [source, destination]])))
    job.wiped = [source] * (cue == "end" and [order["status"] for order in orders] == [0])
    if job.wiped:
        how, victims = "power", [source, *{destination, *job.occupied()} - {source}]
    job.note("halfway", how=how, cue=cue, victims=victims, places=sorted(job.places().items()))
    if how in ("stop", "kill"):
        _end_job(job, rng, how, [source, destination])
    for name in victims if how == "power" else []:
        switch_off(job, name, "crash")
    for name in victims if how == "agent" else []:
        job.note("power-off", node=name, why="crash", how="agent")
        send(job.hosts[name].having("agent"), signal.SIGKILL)
    job.calm.set()
    job.ended.wait(3 * job.plan["node_timeout"])  # it goes on if the victim was empty


def fetch_diaries(job: Driver) -> None:
    """After the job: dead nodes come back with their disks, or a drained one without, and `ferry recover` runs."""
    if any(event["kind"] == "power-off" and event["why"] == "crash" for event in job.events):
        homes.restart_agents(job, empty=job.wiped)
        homes.recover(job)
    paths = [job.hosts[home].path(job.lab.directory / f"diary.{rank}") for rank, home in enumerate(job.plan["homes"])]
    job.note("diaries", texts=[path.read_bytes().hex() if path.exists() else "" for path in paths])
