"""Nodes that mount the home read-only, and a user who has not set $FERRY_HOME."""

import functools
import os

import pytest

from harness import Trial
from harness.ferry import NOBODY


@pytest.fixture
def node(ferry):
    """The prefix for commands on such a node. Its /var/tmp is `ferry.root / "var-tmp"`."""
    if os.geteuid() != 0:
        pytest.skip("mounts need root")
    del ferry.environment["FERRY_HOME"]
    ferry.environment["HOME"] = str(ferry.home)
    (ferry.root / "var-tmp").mkdir()
    (ferry.root / "var-tmp").chmod(0o1777)
    script = 'mount --bind -o ro "$0/home" "$0/home"; mount --bind "$0/var-tmp" /var/tmp; exec "$@"'
    return ["unshare", "--mount", "sh", "-ec", script, ferry.root]


def test_a_job_runs_and_drains(ferry, node):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1", start=functools.partial(ferry.start, inside=node))
    trial.job.drain("local1")
    trial.finish()
    assert (ferry.root / f"var-tmp/ferry-{NOBODY}/logs").is_dir()


def check_asks_for_ferry_home(ferry, node, *words):
    run = ferry.run("--local", 2, "echo", inside=node)
    assert run.status != 0 and run.stdout == ""
    assert all(word in run.stderr.splitlines()[-1] for word in ("FERRY_HOME", *words)), run.stderr


def test_a_directory_of_somebody_else_is_not_used(ferry, node):
    taken = ferry.root / f"var-tmp/ferry-{NOBODY}"
    taken.mkdir()
    taken.chmod(0o777)
    check_asks_for_ferry_home(ferry, node, "Read-only file system")
    assert not list(taken.iterdir())


def test_records_of_earlier_jobs_are_not_left_out_of_sight(ferry, node):
    (ferry.make_directory(ferry.make_directory(ferry.home / ".ferry") / "returns") / "record").touch()
    check_asks_for_ferry_home(ferry, node, "Read-only file system")


def test_a_missing_home_is_an_error_that_says_what_to_set(ferry, node):
    ferry.environment["HOME"] = "/absent/ada"
    check_asks_for_ferry_home(ferry, node, "/absent", "Permission denied")
