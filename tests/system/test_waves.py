"""Drains in waves: a few ranks at a time, each wave with a commit of its own."""

import re
from pathlib import Path

import pytest

from faults.scene import LIGHT_TRAFFIC
from faults.waves import LEAVING, WAVES, Group, between_waves, wait_for_placement
from harness import FERRY, wait_until


def start(stage, *options, **cluster_options):
    """Rank 0 stays on host0, ranks 1 to 5 are on host1, and the other two nodes are spares."""
    return stage(4, f"-n 6 --spares 2 --no-spread --bind-to none {' '.join(options)}", 60, settings=LIGHT_TRAFFIC,
                 slots=[1, 5, 5, 5], **cluster_options)


def arrivals(answer):
    return [(move["rank"], move["method"]) for move in answer["moves"] if move["outcome"] == "committed"]


def close_destination(scene):
    """By a drain of its own that moves nothing. The held wave then goes on."""
    scene.command("drain", "host2", "--to", "host0", "--timeout", 0.001)
    scene.holds.release("source.flush")


def test_a_node_is_emptied_in_waves_that_grow(stage):
    scene = start(stage)
    answer = scene.command("drain", "host1", *WAVES).ok().json()
    assert sorted(arrivals(answer)) == [(rank, "waves") for rank in LEAVING] and len(answer["moves"]) == 5
    assert len(re.findall(r"wave \d+, ranks", scene.log_of("host1"))) >= 3
    wait_for_placement(scene, ["host2"] * 5, ["host3"] * 5)
    scene.finish()


def test_a_destination_without_room_for_all_gets_no_wave(stage):
    scene = stage(3, "-n 6 --spares 1 --no-spread --bind-to none", 60, slots=[1, 5, 4])
    refused = scene.command("drain", "host1", "--to", "host2", *WAVES)
    assert refused.status == 1 and arrivals(refused.json()) == []
    scene.finish()


def test_a_node_that_is_refused_halfway_gets_its_ranks_back(stage):
    scene = start(stage)
    drain = between_waves(scene)
    close_destination(scene)
    assert drain.wait().status == 1
    wait_for_placement(scene, ["host1"] * 5)
    scene.finish()


@pytest.fixture(params=["nobody", pytest.param("root", marks=pytest.mark.privileged)])
def group(ferry, stage):
    return Group(ferry, stage)


def test_a_group_with_open_logs_goes_in_waves_to_one_store_and_on_to_another(group):
    for source, destination in ("host1", "host2"), ("host2", "host3"):
        answer = group.scene.command("drain", source, "--to", destination, *WAVES).ok().json()
        assert sorted(arrivals(answer)) == [(rank, "waves") for rank in LEAVING] and len(answer["moves"]) == 5
        assert "go at once" not in group.scene.log_of(source)
        assert len(group.stores(destination)) == 1
    group.finish()


@pytest.mark.parametrize("source", ["host1", "host3"])
def test_a_group_that_is_refused_halfway_is_whole_again_with_its_logs(group, source):
    scene = group.scene
    if source != "host1":
        scene.command("drain", "host1", "--to", source).ok()
    drain = between_waves(scene, source=source)
    scene.trial.wait_for_progress()
    close_destination(scene)
    assert drain.wait().status == 1
    wait_for_placement(scene, [source] * 5)
    wait_until(lambda: not group.stores("host2"), "the copy to go")
    group.finish()


def test_a_cancel_between_two_waves_takes_the_rest_of_a_group_along(ferry, stage):
    group = Group(ferry, stage)
    drain = between_waves(group.scene)
    cancel = group.scene.ferry.spawn(FERRY, "cancel", "host1", inside=group.scene.network.inside("desk"))
    wait_until(lambda: "go at once" in group.scene.log_of("host1"), "the cancel to arrive")
    group.scene.holds.release("source.flush")
    cancel.wait().ok()
    assert drain.wait().status == 1
    wait_for_placement(group.scene, ["host2"] * 5)
    group.finish()


@pytest.mark.parametrize("victim", ["host0", "host2"])
def test_a_group_outlasts_a_cut_between_two_waves(ferry, stage, victim):
    group = Group(ferry, stage)
    scene = group.scene
    drain = between_waves(scene)
    scene.network.isolate(victim)
    scene.holds.release("source.flush")
    wait_until(lambda: "the waves end" in scene.log_of("host1") or "wave 3" in scene.log_of("host1"),
               "the wave to end")
    scene.network.heal()
    drain.wait()
    wait_for_placement(scene, ["host1"] * 5, ["host2"] * 5)
    group.finish()


@pytest.mark.parametrize("victim", ["host1", "host2"])
def test_no_line_of_a_log_is_lost_if_a_node_dies_between_two_waves(ferry, stage, victim):
    group = Group(ferry, stage, node_timeout=15)
    scene = group.scene
    between_waves(scene)
    scene.trial.wait_for_progress()
    seen = {rank: int(Path(f"/proc/{each['pid']}/root{group.disk}/ticks/rank-{rank}.ticks").read_text().split()[-2])
            for rank, each in enumerate(scene.status()["ranks"]) if rank in LEAVING}
    scene.nodes.kill(victim)
    scene.holds.release("source.flush")
    assert scene.job.wait().status == 125 and f"node {victim} " in scene.job.stderr
    scene.nodes.start_agent(victim)
    recovered = scene.nodes.command("recover", "--key", ferry.root / "key")
    assert recovered.status == 0, recovered
    group.check_logs()
    for rank, tick in seen.items():
        assert int(group.shell("host1", f"tail -1 ticks/rank-{rank}.ticks")) >= tick
