import pytest

from lab import Lab, LabFerry, Site

FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    if (yield).get_result().failed:
        item.stash[FAILED] = True


@pytest.fixture(scope="session")
def lab():
    with Lab() as instance:
        yield instance


@pytest.fixture
def ferry(request, lab):
    """As in the system tests, but every command runs on a guest."""
    instance = LabFerry(lab)
    yield instance
    if FAILED in request.node.stash:
        print(instance.transcript(), lab.transcript(), sep="\n")
    instance.close(check=FAILED not in request.node.stash)


@pytest.fixture
def site(ferry, lab):
    """Makes nodes with running agents: site(3), or site(Machine(...), Machine(...))."""
    return lambda *machines, **options: ferry.own(Site(ferry, lab, *machines, **options))
