import collections
import functools
import os
import shutil
from types import SimpleNamespace

import pytest

from faults.scene import Scene
from harness import Cluster
from harness.fixtures import ferry, pytest_runtest_makereport  # noqa: F401
from harness.paths import SCRATCH_MOUNT
from harness.standing import StandingAgents


def pytest_addoption(parser, pluginmanager):
    pluginmanager.import_plugin("harness.queues")
    parser.addoption("--whole-matrix", action="store_true", help="every case of the fault matrix")
    parser.addoption("--file-jobs", type=int, default=12, help="jobs of generated file operations, a seed each")
    parser.addoption("--first-file-seed", type=int, default=0, help="the seed of the first of those")
    parser.addoption("--operator-steps", type=int, default=400, help="commands and faults of the racing operators")
    parser.addoption("--site-users", type=int, default=1, help="users of the shared site, a script each")
    parser.addoption("--site-takes", type=int, default=2, help="nodes that are taken from them")
    parser.addoption("--site-seed", type=int, default=0, help="the seed of the choice of nodes and moments")
    parser.addoption("--soak-jobs", type=int, default=1, help="jobs in the soak, a seed each")
    parser.addoption("--soak-drains", type=int, default=8, help="drains of each job in the soak")
    parser.addoption("--drained-jobs", type=int, default=0, help="jobs of `make many-drains`, a seed each")
    parser.addoption("--first-drained-job", type=int, default=0, help="the seed of the first of those")
    parser.addoption("--drains-of-each-job", type=int, default=100, help="drains of each of those")


def pytest_terminal_summary(terminalreporter):
    """Adds up what the tests that passed have counted."""
    total = collections.Counter()
    for report in terminalreporter.stats.get("passed", []):
        total.update(dict(report.user_properties).get("tally"))
    if total:
        terminalreporter.write_line(", ".join(f"{what}: {total[what]}" for what in sorted(total)))


@pytest.fixture(autouse=True)
def host_gets_no_scratch_directory():
    """The path of the ranks' scratch directory must exist only in their own mount namespaces."""
    was_there = SCRATCH_MOUNT.exists()
    yield
    if not was_there and SCRATCH_MOUNT.exists():
        shutil.rmtree(SCRATCH_MOUNT, ignore_errors=True)
        pytest.fail(f"this test, or one beside it, has made {SCRATCH_MOUNT} on the host")


@pytest.fixture
def standing(ferry):
    return lambda count, **options: ferry.own(StandingAgents(ferry, count, **options))


@pytest.fixture
def namespaces():
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")


@pytest.fixture
def stage(ferry, namespaces):
    """Makes a Scene: a recorded job on a Cluster, for faults to strike."""
    return functools.partial(Scene, ferry)


@pytest.fixture
def cluster(ferry, namespaces):
    """Makes nodes in network namespaces: cluster(4) gives a Cluster whose agents are running."""
    return lambda *arguments, **options: ferry.own(Cluster(ferry, *arguments, **options))


@pytest.fixture
def served(ferry, cluster):
    """Each host has its own FUSE mount of one directory, and so its own cache, as under NFS."""
    if not os.access("/dev/fuse", os.W_OK):
        pytest.skip("the kernel offers no /dev/fuse")
    hosts = cluster(2)
    hosts.run_options += ["--accept", "fuse"]
    server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"bindfs {server} {directory} >/dev/null")
    return SimpleNamespace(hosts=hosts, server=server, directory=directory)
