"""A node that holds the job back is named, and with --auto-drain left.

The hogs are many, so that they stand out on a machine that is busy anyway. How soon the job is back
at its pace is for bench/slow-nodes to say.
"""

import os

import pytest

from harness.claims import own_cores
from harness.slowness import PinnedJob

CORES = sorted(os.sched_getaffinity(0))
HOGS = 10
LONG_SECONDS = 240


def start(ferry, first_core, nodes, spares, *options):
    """Tests that run side by side take different cores, or else wait for each other's."""
    if len(CORES) < nodes:
        pytest.skip(f"{nodes} nodes need a core each")
    cores = sorted(CORES[-1 - (first_core + node) % len(CORES)] for node in range(nodes))
    ferry.own(own_cores(cores))
    return PinnedJob(ferry, cores, spares, *options)


def test_status_names_the_suspect_and_nothing_moves_without_the_flag(ferry):
    pinned = start(ferry, 0, 3, 1)
    job = pinned.job
    with pinned.hogs("local1", HOGS):
        suspects = job.wait_for(lambda: job.status()["suspects"], "a suspect", LONG_SECONDS)
        assert [suspect["node"] for suspect in suspects] == ["local1"]
        assert "suspect: local1 is slow: its ranks lose" in job.ferry("status").ok().stdout
    assert not pinned.events("draining")
    pinned.finish()


def test_the_slow_node_is_drained_onto_the_spare_that_is_well(ferry):
    pinned = start(ferry, 3, 4, 2, "--auto-drain")
    job = pinned.job
    with pinned.hogs("local1", HOGS), pinned.hogs("local2", 2 * HOGS):
        job.wait_for(lambda: "local1 is drained" in job.stderr, "the drain", LONG_SECONDS)
        assert [rank["node"] for rank in job.status()["ranks"]] == ["local0", "local3"]
    assert "local1 holds the job back: its ranks lose" in pinned.finish().stderr


def test_the_ranks_stay_if_the_only_spare_is_worse(ferry):
    pinned = start(ferry, 7, 3, 1, "--auto-drain")
    job = pinned.job
    with pinned.hogs("local0", HOGS), pinned.hogs("local2", 2 * HOGS):
        job.wait_for(lambda: "local0 is not drained: no spare that is free would be" in job.stderr,
                     "the decision", LONG_SECONDS)
    assert not pinned.events("draining")
    pinned.finish()
