"""Links that pass through the nodes' relays. Each job checks its messages."""

import os
import random
import signal
import socket
import time
from collections.abc import Callable

import pytest

from harness import Cluster, Ferry, Job, Trial, program
from test_channels import borrow_links, reset

RANKS = 64
PAIRS_BETWEEN_NODES = RANKS * (RANKS - 8) // 2
LAYOUT = "-n", RANKS, "--local", 9, "--spares", 1, "--slots", 8
RELAYED = program("channels/relayed")


def tcp_connections(pid: int) -> int:
    links = borrow_links(pid)
    count = sum(link.family != socket.AF_UNIX for link in links)
    for link in links:
        link.close()
    return count


def direct_links_between_nodes(job: Job) -> int:
    return sum(tcp_connections(rank["pid"]) for rank in job.status()["ranks"]) // 2


def wait_for_progress(job: Job) -> None:
    job.wait_for_output("step ", job.stdout.count("step ") + 3)


def expect_relayed_links(job: Job) -> None:
    """Each pair talks in each step, so all links that are not direct are relayed."""
    wait_for_progress(job)
    assert direct_links_between_nodes(job.wait_running()) < 0.8 * PAIRS_BETWEEN_NODES


def finish(ferry: Ferry, job: Job) -> None:
    wait_for_progress(job)
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stdout.endswith("ok\n")


def test_most_links_of_an_all_to_all_take_no_connection_and_survive_a_drain(ferry: Ferry) -> None:
    trial = Trial(ferry, "-n 96 --local 13 --spares 1 --slots 8", timing=["--rate", 300],
                  settings=["--every-pair", "--late-pairs", 60, "--state", "10K", "--progress", 5])
    assert direct_links_between_nodes(trial.job) < 96 * 88 / 2 * 0.6
    trial.job.drain("local1")
    trial.wait_for_progress()
    trial.finish()


@pytest.mark.parametrize("method", ["stop-and-copy", "replay"])
def test_links_are_relayed_again_after_each_move(ferry: Ferry, method: str) -> None:
    job = ferry.start(*LAYOUT, RELAYED)
    expect_relayed_links(job)
    job.drain("local1", "--method", method)
    expect_relayed_links(job)
    assert tcp_connections(job.rank(8)["pid"]) < RANKS - 8
    ferry.command("undrain", "local1").ok()
    job.move([3], "local1", "--method", method)
    finish(ferry, job)


def test_broken_trunks_a_cut_and_a_drained_nodes_loss_of_power_lose_nothing(
        ferry: Ferry, cluster: Callable[..., Cluster]) -> None:
    hosts = cluster(9, slots=8)
    job = hosts.start("-n", RANKS, "--spares", 1, RELAYED)
    expect_relayed_links(job)
    hosts.network.cut(["host0"], ["host1"])
    time.sleep(1)
    hosts.network.heal()
    wait_for_progress(job)
    hosts.network.reset_connections("host1")
    wait_for_progress(job)
    hosts.command("drain", "host1").ok()
    hosts.power_off("host1")
    expect_relayed_links(job)
    finish(ferry, job)


def test_ranks_that_lose_their_ports_go_on_over_direct_links(ferry: Ferry) -> None:
    job = ferry.start(*LAYOUT, RELAYED)
    expect_relayed_links(job)
    victims = [rank["pid"] for rank in random.Random(1).sample(job.status()["ranks"], 3)]
    for pid in victims:
        for link in borrow_links(pid):
            with link:
                reset(link)
    job.wait_for(lambda: all(tcp_connections(pid) == RANKS - 8 for pid in victims), "direct links")
    finish(ferry, job)


def test_a_stopped_receiver_holds_up_no_other_relayed_link(ferry: Ferry) -> None:
    job = ferry.start(*LAYOUT, RELAYED)
    expect_relayed_links(job)
    (ferry.directory / "pause").touch()
    job.wait_for_output("waiting", RANKS)
    pid = job.rank(RANKS - 1)["pid"]
    assert RANKS - 8 - tcp_connections(pid) >= 22, "so many relayed floods exceed what a relay holds"
    os.kill(pid, signal.SIGSTOP)
    (ferry.directory / "go").touch()
    job.wait_for_output("the others are done")
    os.kill(pid, signal.SIGCONT)
    assert job.wait().ok().stdout.count("ok\n") == 1
