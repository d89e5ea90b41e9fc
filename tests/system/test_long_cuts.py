"""Cuts that outlast the node timeout, while the tree holds together or the job goes on."""

import re
import signal
import time

import pytest

from faults.scene import LIGHT_TRAFFIC
from harness import wait_until
from harness.processes import send_signal

NODE_TIMEOUT = 8
STREAM_TIMEOUT = 60  # the last resort
WARNING = r"host[12] cannot connect to host[12]"


def part_two_hosts(stage, both_ways=True):
    scene = stage(4, "-n 3 --spares 1", NODE_TIMEOUT)
    scene.network.cut(["host1"], ["host2"])
    if both_ways:
        scene.network.cut(["host2"], ["host1"])
    scene.job.wait_for(lambda: re.search(WARNING, scene.job.stderr), "a warning")
    return scene


@pytest.mark.parametrize("both_ways", [True, False])
def test_a_lasting_cut_between_two_nodes_that_talk_stops_the_job(stage, both_ways):
    scene = part_two_hosts(stage, both_ways)
    run = scene.job.wait()
    assert run.status == 125
    assert re.search(r"node host[12] could not connect to node host[12] for over 8 s", run.stderr)
    scene.check_wreck()


def test_the_job_goes_on_if_the_cut_is_mended_after_the_warning(stage):
    scene = part_two_hosts(stage)
    scene.network.heal()
    scene.job.wait_for(lambda: " again" in scene.job.stderr, "the all-clear")
    scene.outlast_node_timeout(time.monotonic())
    scene.finish()


def test_a_drain_saves_a_job_from_a_cut_however_long_it_takes(stage):
    scene = part_two_hosts(stage)
    drain, _ = scene.hold_at("source.pre-copy", "drain", "host2", "--to", "host3")
    time.sleep(2 * NODE_TIMEOUT)
    scene.holds.release("source.pre-copy")
    drain.wait().ok()
    scene.outlast_node_timeout(time.monotonic())
    scene.finish()


def test_a_path_that_loses_large_packets_is_named_and_used_with_small_ones(stage):
    scene = stage(4, "-n 3 --spares 1", 60)
    scene.network.shrink_port("host2", 1000)
    scene.job.wait_for(lambda: re.search(r"host2.*MTU", scene.job.stderr), "a warning")
    scene.trial.wait_for_progress()
    scene.finish()


def test_a_node_behind_a_path_that_loses_large_packets_can_be_drained(stage):
    """No rank talks to the spare, so only the copy can find that out."""
    scene = stage(2, "-n 2 --spares 1", 60)
    scene.network.shrink_port("host1", 1000)
    # Until the agents' own connection has broken and been made anew, the spare seems silent.
    wait_until(lambda: scene.command("drain", "host0", "--dry-run").status == 0, "an answer")
    moves = scene.command("drain", "host0").ok().json()["moves"]
    assert any("MTU" in move["reason"] for move in moves)
    assert not any(move["freeze_seconds"] >= STREAM_TIMEOUT for move in moves)
    scene.finish()


def test_output_gets_through_a_path_that_loses_large_packets(ferry, cluster):
    nodes = cluster(1)
    job = nodes.start("-n", 1, "sh", "-c", "echo 0; until [ -e go ]; do sleep 0.1; done; seq 5000")
    job.wait_for_output("0")
    nodes.network.shrink_port("head", 1000)
    (ferry.directory / "go").touch()
    assert job.wait().ok().stdout.split() == list(map(str, range(5001)))


def test_a_job_is_launched_over_a_path_that_loses_large_packets(cluster):
    nodes = cluster(2)
    nodes.network.shrink_port("host1", 1000)
    assert nodes.start("-n", 2, "echo", "here").wait().ok().stdout.split() == ["here"] * 2


def test_a_rank_that_stands_still_is_no_cut(stage):
    scene = stage(4, "-n 3 --spares 1", NODE_TIMEOUT)
    pid = scene.status()["ranks"][2]["pid"]
    send_signal([pid], signal.SIGSTOP)
    scene.network.reset_connections("host2")
    time.sleep(2.5 * NODE_TIMEOUT)
    send_signal([pid], signal.SIGCONT)
    scene.trial.wait_for_progress()
    assert "connect" not in scene.job.stderr
    scene.finish()


def test_a_source_that_was_cut_off_with_a_spare_in_the_vote_does_not_stop_the_job_on_its_return(stage):
    """The spare becomes the root, and hears only the source, which believes that it has every rank."""
    scene = stage(4, "-n 1 --spares 3", NODE_TIMEOUT, [*LIGHT_TRAFFIC, "--neighbours", 0],
                  timing=["--compute", 0.001])
    scene.command("move", 0, "--to", "host2").ok()
    scene.job.process.kill()
    time.sleep(2 * NODE_TIMEOUT)
    _, parties = scene.hold_at("destination.request", "drain", "host2", "--to", "host3")
    exiles = {"host0", "host1", "host2"} - {parties["witness"]}
    others = set(scene.network.hosts) - exiles
    scene.network.cut(exiles, others)
    scene.network.cut(others, exiles)
    scene.holds.release("destination.request")
    time.sleep(2.2 * NODE_TIMEOUT)
    scene.network.heal()
    wait_until(lambda: scene.network.processes("host2") == [scene.nodes.agents["host2"].pid],
               "the spare copy to be discarded")
    time.sleep(NODE_TIMEOUT)
    scene.trial.attach()
    scene.trial.wait_for_progress()
    scene.finish()
