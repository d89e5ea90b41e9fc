"""A pytest plug-in: with --shake, runs each test many times, starved of CPU and with delays at the hold points.

See journal/shaking.md.
"""

import os

import pytest

from .apart import TestApart

CPUS_OF_A_GROUP = 2
COPIES_IN_A_GROUP = 4


def group_cpus():
    cpus = sorted(os.sched_getaffinity(0))
    groups = max(1, len(cpus) // CPUS_OF_A_GROUP)
    return [cpus[i * CPUS_OF_A_GROUP:(i + 1) * CPUS_OF_A_GROUP] for i in range(groups)]


def start_copy(item, seed, cpus):
    def prepare():
        os.sched_setaffinity(0, cpus)
        os.environ["FERRY_HOLD_SEED"] = str(seed)
        item.add_report_section("setup", "seed", f"To repeat these delays, set FERRY_HOLD_SEED={seed}.")
    return TestApart(item, prepare)


def shake(items, seeds):
    free, running = group_cpus() * COPIES_IN_A_GROUP, {}

    def await_one():
        test, cpus = running.pop(os.wait()[0])
        test.publish()
        free.append(cpus)

    for item in items:
        for seed in seeds:
            if not free:
                await_one()
            cpus = free.pop()
            test = start_copy(item, seed, cpus)
            running[test.pid] = test, cpus
    while running:
        await_one()


def pytest_addoption(parser):
    parser.addoption("--shake", type=int, metavar="RUNS", help="run each test so often, four copies on two CPUs")
    parser.addoption("--first-hold-seed", type=int, default=0, help="the seed of the first run's delays")


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session):
    runs, first = session.config.option.shake, session.config.option.first_hold_seed
    if not runs or session.testsfailed or session.config.option.collectonly:
        return None
    session.config._tmp_path_factory.getbasetemp()  # or each test would make one, and remove its neighbours'
    session.config.pluginmanager.getplugin("terminalreporter")._show_progress_info = False  # it counts tests, not runs
    shake(session.items, range(first, first + runs))
    return True
