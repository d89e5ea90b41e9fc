"""Many nodes are drained at once, and the job survives.

Two ranks of 28 MiB take 4.7 s at 100 Mbit/s, as four of 1.5 GB do at 10 Gbit/s.
"""

import random
import signal
import time

import pytest

from harness.load import Load, give_notice, notice_options
from harness.processes import wait_until

NOTICE_SECONDS = 30


def choose(names: list[str], count: int) -> list[str]:
    return random.Random(1).sample(names, count)


@pytest.mark.parametrize("how", ["health", "term", "here"])
def test_twelve_notices_fill_twelve_spares(ferry, cluster, how):
    hosts = cluster(36, slots=None)
    hosts.network.cap_links(hosts.names, "100mbit")
    options = notice_options(ferry, period=2) if how == "health" else []
    load = Load(hosts, 48, 12, *options, mib=28, pause_seconds=0.3)
    time.sleep(4)
    victims = choose(hosts.names[:24], 12)
    if how == "health":
        give_notice(ferry, *victims)
    for name in victims:
        if how == "term":
            hosts.agents[name].process.send_signal(signal.SIGTERM)
        elif how == "here":
            load.begin("drain", "--here", on=name)
    wait_until(lambda: all(map(hosts.has_drained, victims)), "the drains", NOTICE_SECONDS)
    counts = load.rank_counts()
    hosts.power_off_together(victims)
    load.finish(100)
    assert max(counts.values()) == 2, counts


def test_twelve_nodes_with_one_spare_go_to_twelve_nodes(ferry, cluster):
    hosts = cluster(32, slots=None)
    hosts.network.cap_links(hosts.names, "100mbit")
    load = Load(hosts, 62, 1, mib=28, pause_seconds=0.2)
    time.sleep(3)
    victims = choose(hosts.names[:-1], 12)
    began = time.monotonic()
    load.begin("drain", *victims, "--timeout", NOTICE_SECONDS).wait(NOTICE_SECONDS).ok()
    time.sleep(max(0, began + NOTICE_SECONDS - time.monotonic()))
    hosts.power_off_together(victims)
    time.sleep(1)
    counts = load.rank_counts()
    load.finish(100)
    assert max(counts.values()) <= 4, counts


def test_thirty_drains_find_thirty_of_34_free_slots(ferry, cluster):
    hosts = cluster(64, slots=2)
    load = Load(hosts, 64, 0, "-N", 1, pause_seconds=0.3)
    time.sleep(3)
    victims = choose(hosts.names, 30)
    load.job.drain(*victims, "--timeout", 30)
    assert not set(victims) & set(load.rank_counts())
    load.finish()


def test_a_drain_outlasts_four_destinations_that_are_drained_in_turn(ferry, cluster):
    hosts = cluster(10, slots=None)
    hosts.network.cap_links(["host0"], "100mbit")
    load = Load(hosts, 2, 8, mib=50, dirty_percent=0, pause_seconds=0.1)
    time.sleep(2)
    drain, drained = load.begin("drain", "host0", "--timeout", 60), []

    def next_destination():
        return next((move["to"] for move in load.job.status()["moves"]
                     if move["phase"] == "pre-copy" and move["to"] not in drained), None)

    for _ in range(4):
        drained.append(wait_until(next_destination, "a pre-copy", 30))
        load.job.drain(drained[-1])
    drain.wait().ok()
    load.finish()


def test_a_drain_that_cannot_empty_its_node_leaves_the_spare_to_another(ferry, cluster):
    load = Load(cluster(3, slots=[3, 2, 2]), 5, 1)
    refused = load.job.ferry("drain", "--json", "host0")
    assert refused.status == 1 and "no room" in refused.stderr
    assert load.rank_counts() == {"host0": 3, "host1": 2}
    load.job.drain("host1")
    assert load.rank_counts() == {"host0": 3, "host2": 2}
    load.finish()


@pytest.mark.parametrize("option", [["--oversubscribe"], ["--deadline", 600]])
def test_full_nodes_take_ranks_on_request_or_under_a_deadline(ferry, cluster, option):
    load = Load(cluster(3, slots=2), 6, 0)
    refused = load.job.ferry("drain", "host1")
    assert refused.status == 1 and "--oversubscribe" in refused.stderr
    load.job.drain("host1", *option)
    assert load.rank_counts() == {"host0": 3, "host2": 3}
    load.finish()


def test_a_crowded_node_evens_out_though_no_node_is_below_its_share(ferry, cluster):
    load = Load(cluster(4, slots=None), 4, 0)
    load.job.drain("host3")
    load.job.drain("host0", "host1")
    assert load.rank_counts() == {"host2": 4}
    load.job.ferry("undrain", "host3").ok()
    wait_until(lambda: load.rank_counts() == {"host2": 2, "host3": 2}, "the ranks to even out", 120)
    load.finish()
