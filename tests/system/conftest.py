import os

import pytest

from harness import Cluster, Ferry

FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    if (yield).get_result().failed:
        item.stash[FAILED] = True


@pytest.fixture
def ferry(request):
    """A private home for ferry. A test that leaves a process behind fails."""
    instance = Ferry(privileged=request.node.get_closest_marker("privileged") is not None)
    yield instance
    instance.close(check=FAILED not in request.node.stash)


@pytest.fixture
def cluster(ferry):
    """Makes nodes in network namespaces: cluster(4) gives a Cluster whose agents are running."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    return lambda *arguments, **options: ferry.own(Cluster(ferry, *arguments, **options))
