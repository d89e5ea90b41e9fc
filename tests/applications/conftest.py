import os

import pytest

from harness import Ferry

FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser):
    parser.addoption("--moves", type=int, default=20, help="moves of each rank in each test, at least")
    parser.addoption("--seed", type=int, default=0, help="decides which nodes are drained")


def pytest_terminal_summary(terminalreporter):
    for report in terminalreporter.getreports("passed") + terminalreporter.getreports("failed"):
        if tally := dict(report.user_properties).get("tally"):
            counts = ", ".join(f"{what}: {count}" for what, count in tally.items())
            terminalreporter.write_line(f"{report.nodeid.partition('[')[2][:-1]}: {counts}")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    if (yield).get_result().failed:
        item.stash[FAILED] = True


@pytest.fixture
def ferry(request):
    """As in the system tests."""
    if os.geteuid() != 0:
        pytest.fail("nodes with disks of their own need root")
    instance = Ferry()
    yield instance
    if FAILED in request.node.stash:
        print(instance.transcript(lines=10))
    instance.close(check=FAILED not in request.node.stash)
