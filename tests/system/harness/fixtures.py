"""What the suites of tests have in common. A conftest.py imports the fixture and the hook."""

import pytest

from .ferry import DAEMON, NOBODY, SYS, Ferry
from .paths import logs_of_failure

FAILED = pytest.StashKey[str]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    if (report := (yield).get_result()).failed:
        item.stash[FAILED] = report.longreprtext


def use_and_close(request, instance, *others):
    """The body of a `ferry` fixture. After a failure it prints the transcripts of all, and keeps the logs."""
    yield instance

    def keep_logs(verdict):
        print(*(each.transcript() for each in (instance, *others)), sep="\n")
        instance.keep_logs(place := logs_of_failure(request.node.name))
        (place / "verdict").write_text(verdict)

    failed = FAILED in request.node.stash
    if failed:
        keep_logs(request.node.stash[FAILED])
        instance.close(check=False)
    else:
        instance.close(check=True, on_failure=keep_logs)


@pytest.fixture
def ferry(request):
    """A private home for ferry. A test that leaves a process behind fails."""
    marks = {mark.name for mark in request.node.iter_markers()}
    user = DAEMON if "many_pipes" in marks else SYS if "few_processes" in marks else NOBODY
    yield from use_and_close(request, Ferry("privileged" in marks, user=user))
