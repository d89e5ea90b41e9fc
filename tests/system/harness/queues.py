"""A pytest plug-in: runs each test apart, and with --side-by-side as many at once as the CPUs bear.

tests/durations has each test's seconds and CPU seconds. Such a run leaves its own figures in
BUILD/durations, in the same form. See journal/test-queues.md.
"""

import os
import time
from dataclasses import dataclass, field

import pytest

from .apart import TestApart
from .idle_cpus import IdleCpus
from .paths import BUILD, SOURCE

# A test that keeps less than this much of a CPU busy mostly waits for a timeout.
WAITING_LOAD_MAX = 0.25
# A queue's least and most room, for each CPU. The loads are means, and so leave room for bursts.
WAITING_PLACES = 0.5, 0.75
BUSY_LOAD = 0.2, 0.3
# A queue grows beyond its least room only while this share of the CPUs is idle, whoever uses the rest.
IDLE_SHARE_MIN = 0.35
# A test needs most CPU as it begins, so no two begin together.
SECONDS_BETWEEN_STARTS = 0.05


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float

    @property
    def load(self):
        return self.cpu_seconds / max(self.seconds, 0.1)


COST_OF_NEW_TEST = Cost(20, 14)


@dataclass
class Queue:
    """Admits its tests in order, while their weights fit into its room."""

    room_min: float
    room_max: float
    pending: list = field(default_factory=list)  # of (item, weight), the next one last
    running: dict = field(default_factory=dict)  # weights by pid

    def can_start(self, idle_share):
        room = self.room_max if idle_share >= IDLE_SHARE_MIN else self.room_min
        return bool(self.pending) and (not self.running or sum(self.running.values()) < room)

    def start(self):
        item, weight = self.pending.pop()
        test = TestApart(item)
        self.running[test.pid] = weight
        return test


def name_of(item):
    """The same whichever directory pytest takes for its root."""
    return f"{item.path.name}::{item.name}"


def read_costs():
    lines = (line.split(" ", 2) for line in (SOURCE / "tests/durations").read_text().splitlines())
    return {name: Cost(float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in lines}


def write_costs(costs):
    (BUILD / "durations").write_text("".join(
        f"{cost.seconds:.1f} {cost.cpu_seconds:.1f} {name}\n" for name, cost in sorted(costs.items())))


def plan_rounds(items, known, cpus):
    """The queues of a round run side by side. Tests that need idle CPUs have the second round to themselves."""
    waiting, busy = (Queue(least * cpus, most * cpus) for least, most in (WAITING_PLACES, BUSY_LOAD))
    large = Queue(0, 0)
    costs = {item: known.get(name_of(item), COST_OF_NEW_TEST) for item in items}
    for item, cost in sorted(costs.items(), key=lambda entry: entry[1].seconds):
        if mark := item.get_closest_marker("idle_cpus"):
            large.pending.append((item, mark.args[0]))
        elif cost.load < WAITING_LOAD_MAX:
            waiting.pending.append((item, 1))
        else:
            busy.pending.append((item, cost.load))
    # The last to be admitted must fit too.
    large.room_min = large.room_max = cpus + 1 - max((weight for _, weight in large.pending), default=0)
    return [waiting, busy], [large]


def run_queues(queues):
    """Returns what each test has cost."""
    running, costs, idle_cpus = {}, {}, IdleCpus()
    while running or any(queue.pending for queue in queues):
        idle_share = idle_cpus.measure_share()
        for queue in queues:
            if queue.can_start(idle_share):
                test = queue.start()
                running[test.pid] = test, queue, time.monotonic()
        time.sleep(SECONDS_BETWEEN_STARTS)
        while running and (ended := os.wait4(-1, os.WNOHANG))[0]:
            pid, _, usage = ended
            test, queue, began = running.pop(pid)
            del queue.running[pid]
            costs[name_of(test.item)] = Cost(time.monotonic() - began, usage.ru_utime + usage.ru_stime)
            test.publish()
    return costs


def pytest_addoption(parser, pluginmanager):
    pluginmanager.import_plugin("harness.shake")
    parser.addoption("--side-by-side", action="store_true", help="run as many tests at once as the CPUs bear")


def pytest_configure(config):
    config.addinivalue_line("markers", "idle_cpus(count): with --side-by-side, it runs when so many CPUs are free")


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session):
    if not session.config.getoption("side_by_side") or session.testsfailed or session.config.option.collectonly:
        return None
    session.config._tmp_path_factory.getbasetemp()  # or each test would make one, and remove its neighbours'
    costs = {}
    for queues in plan_rounds(session.items, read_costs(), len(os.sched_getaffinity(0))):
        costs |= run_queues(queues)
    write_costs(costs)
    return True


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    item.config._tmp_path_factory.getbasetemp()
    test = TestApart(item)
    os.waitpid(test.pid, 0)
    test.publish()
    return True
