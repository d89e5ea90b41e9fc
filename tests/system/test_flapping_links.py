"""A move outlasts an outage of its source's link, and does not wait for a destination that is gone."""

import time

import pytest

from harness.load import Load

OUTAGE_SECONDS = 5  # twice the silence that a destination is allowed
LONG_OUTAGE_SECONDS = 20  # outlasts the command's connection, and its first new call


def begin_slow_drain(hosts, method, *options):
    load = Load(hosts, 2, len(hosts.names) - 2, mib=32, dirty_percent=0)
    received = hosts.network.bytes_received("host2")
    drain = load.begin("drain", "host1", "--to", "host2", "--method", method, "--bandwidth", "8MB/s", *options)
    drain.wait_for(lambda: hosts.network.bytes_received("host2") > received + 8e6, "the copy")
    return load, drain


@pytest.mark.parametrize("method", ["pre-copy", "stop-and-copy"])
def test_a_copy_goes_on_after_an_outage_of_its_source(cluster, method):
    hosts = cluster(3, slots=1)
    load, drain = begin_slow_drain(hosts, method)
    hosts.network.isolate("host1")
    time.sleep(OUTAGE_SECONDS)
    hosts.network.heal()
    answer = drain.wait().ok().json()
    assert [move["outcome"] for move in answer["turned_down"] + answer["moves"]] == ["committed"]
    load.finish()


def test_the_command_waits_as_long_as_the_copy_does(cluster):
    hosts = cluster(3, slots=1)
    load, drain = begin_slow_drain(hosts, "pre-copy")
    hosts.network.isolate("host1")
    time.sleep(LONG_OUTAGE_SECONDS)
    hosts.network.heal()
    assert [move["outcome"] for move in drain.wait().ok().json()["moves"]] == ["committed"]
    load.finish()


def test_a_frozen_rank_does_not_wait_for_a_destination_that_is_gone(cluster):
    hosts = cluster(3, slots=1)
    load, drain = begin_slow_drain(hosts, "stop-and-copy")
    hosts.power_off("host2")
    assert [move["reason"] for move in drain.wait().json()["moves"]] == ["the destination was silent for 2.5 s"]
    load.finish()
