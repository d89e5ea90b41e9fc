"""Drains in waves: a few ranks at a time, each wave with a commit of its own."""

import re

import pytest

from faults.scene import LIGHT_TRAFFIC
from harness import wait_until

WAVES = "--method", "waves"
LEAVING = range(1, 6)


def start(stage, *options, **cluster_options):
    """Rank 0 stays on host0, ranks 1 to 5 are on host1, and the other two nodes are spares."""
    return stage(4, f"-n 6 --spares 2 --no-spread --bind-to none {' '.join(options)}", 60, settings=LIGHT_TRAFFIC,
                 slots=[1, 5, 5, 5], **cluster_options)


def arrivals(answer):
    return [(move["rank"], move["method"]) for move in answer["moves"] if move["outcome"] == "committed"]


def between_waves(scene, *arguments, to="host2"):
    """Returns the drain with rank 5 at its destination, and the second wave held before its flush."""
    drain, _ = scene.hold_at("source.flush", "drain", "host1", "--to", to, *WAVES, *arguments)
    scene.holds.arm("source.commit")
    scene.holds.release("source.flush")
    scene.holds.wait("source.commit")
    scene.holds.arm("source.flush")
    scene.holds.release("source.commit")
    scene.holds.wait("source.flush")
    assert scene.trial.placement() == ["host0", *["host1"] * 4, to]
    return drain


def test_a_node_is_emptied_in_waves_that_grow(stage):
    scene = start(stage)
    answer = scene.command("drain", "host1", *WAVES).ok().json()
    assert sorted(arrivals(answer)) == [(rank, "waves") for rank in LEAVING] and len(answer["moves"]) == 5
    assert len(re.findall(r"wave \d+, ranks", scene.log_of("host1"))) >= 3
    assert len(set(scene.trial.placement()[1:])) == 1
    scene.finish()


def test_a_destination_without_room_for_all_gets_no_wave(stage):
    scene = stage(3, "-n 6 --spares 1 --no-spread --bind-to none", 60, slots=[1, 5, 4])
    refused = scene.command("drain", "host1", "--to", "host2", *WAVES)
    assert refused.status == 1 and arrivals(refused.json()) == []
    scene.finish()


def test_a_node_that_is_refused_halfway_gets_its_ranks_back(stage):
    scene = start(stage)
    drain = between_waves(scene)
    scene.command("drain", "host2", "--no-wait", "--to", "host1", "--timeout", 0.001)
    scene.holds.release("source.flush")
    assert drain.wait().status == 1
    assert scene.trial.placement() == ["host0", *["host1"] * 5]
    scene.finish()
