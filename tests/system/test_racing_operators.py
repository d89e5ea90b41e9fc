"""Two jobs share their hosts. Whoever is told that a host may lose power can switch it off, whatever others do."""

import itertools
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from harness import FERRY, Ferry
from harness.chatter import CHATTER, expect_all_chatter
from harness.sshd import SshHosts

pytestmark = [pytest.mark.privileged, pytest.mark.skipif(os.geteuid() != 0, reason="sshd needs root")]

JOBS = "a", "b"
OPTIONS = "-n 2 --host host[0-4] --spares 3 --accept local-files,local-sharing --same-everywhere / --health-period 1"


class Site:
    """Only a host's owner gives the commands that are meant to open it for everybody: `undrain` and a roll by name."""

    def __init__(self, ferry: Ferry, steps: int) -> None:
        self.ferry, self.steps_left = ferry, steps
        self.hosts = ferry.own(SshHosts(ferry, 6))
        self.owners = {name: threading.Lock() for name in self.hosts.names}
        self.roll_names = itertools.count()
        self.power_cuts = 0
        health = "--health-command", "! cat sick-$FERRY_JOB-$FERRY_NODE 2>/dev/null"
        self.jobs = [self.hosts.start("--job", job, *OPTIONS.split(), *health, CHATTER) for job in JOBS]
        for job in self.jobs:
            job.wait_for_output("1 line 1 ")

    def give(self, job: str, command: str, *words: object) -> str:
        """What a command has printed, if it has succeeded. Whoever waits for too long interrupts it."""
        self.steps_left -= 1
        inside = self.hosts.network.inside("head")
        answer = self.ferry.execute("timeout", 15, FERRY, command, "--job", job, *words, inside=inside)
        return answer.stdout if answer.status == 0 else ""

    def is_busy(self) -> bool:
        return (self.steps_left > 0 or self.power_cuts < 3) and all(job.is_running() for job in self.jobs)

    def repeat(self, act: Callable[[Random, str, str], None], seed: int) -> None:
        rng = Random(seed)
        try:
            while self.is_busy():
                act(rng, rng.choice(JOBS), rng.choice(self.hosts.names))
                time.sleep(rng.random() / 10)
        except BaseException:
            self.steps_left, self.power_cuts = 0, 3
            raise

    def maintain(self, rng: Random, _job: str, host: str) -> None:
        with self.owners[host]:
            verdicts = [self.give(job, "drain", host, "--timeout", 8)
                        for job in rng.sample(JOBS, rng.choice([1, 2, 2]))]
            if "may lose power" in verdicts[-1]:
                for _ in range(rng.randrange(8)):
                    self.meddle(rng, rng.choice(JOBS), host)
                self.hosts.power_off(host)
                self.power_cuts += 1
                self.hosts.power_on(host)
            for job in JOBS:
                self.give(job, "undrain", host)

    def roll_or_replace(self, rng: Random, job: str, host: str) -> None:
        roll = "roll", "--no-reboot", "--stay-on", "--grace", 0, "--name", next(self.roll_names), "--exec", "sleep 0.3"
        if rng.random() < 0.4:
            self.give(job, *roll)
            return
        with self.owners[host]:
            self.give(job, *rng.choice([roll, ("replace", rng.choice(self.hosts.names))]), host)

    def meddle(self, rng: Random, job: str, host: str) -> None:
        orders = [
            ("cancel",),
            ("cancel", host),
            ("rejoin", host),
            ("move", rng.randrange(2), "--to", host, "--timeout", 3),
            ("move", rng.randrange(2), "--to", host, "--timeout", 3),
        ]
        self.give(job, *rng.choice(orders))

    def fall_sick(self, rng: Random, job: str, host: str) -> None:
        sign = self.ferry.directory / f"sick-{job}-{host}"
        sign.write_text(rng.choice(["bad disk\n", "ferry-deadline: 5\n"]))
        self.steps_left -= 1
        time.sleep(1.5)
        sign.unlink()
        time.sleep(6 * rng.random())


def test_no_operator_opens_a_host_that_another_may_switch_off(ferry: Ferry, request: pytest.FixtureRequest) -> None:
    site = Site(ferry, request.config.getoption("--operator-steps"))
    actors = [site.maintain] * 2 + [site.meddle] * 4 + [site.roll_or_replace, site.fall_sick]
    with ThreadPoolExecutor(len(actors)) as pool:
        list(pool.map(site.repeat, actors, itertools.count()))
    print(f"{site.power_cuts} hosts have lost power")
    (ferry.directory / "stop").touch()
    for job in site.jobs:
        expect_all_chatter(job.wait().ok().stdout, 2)
