"""Links that pass through the nodes' relays. Each job's record of messages is checked at its end."""

import os
import random
import signal
import socket
import time
from collections.abc import Callable

import pytest

from harness import Cluster, Ferry, Trial, program
from test_channels import borrow_links, reset

HALOS = ["--neighbours", 26, "--max-size", "1K", "--state", "10K", "--progress", 10, "--wildcard"]
HALO_LAYOUT = "-n 16 --local 3 --spares 1 --slots 8"


@pytest.fixture
def relayed_halos(ferry: Ferry) -> None:
    ferry.environment["FERRY_RELAY_HALOS"] = "1"


def tcp_connections(pid: int) -> int:
    links = borrow_links(pid)
    count = sum(link.family != socket.AF_UNIX for link in links)
    for link in links:
        link.close()
    return count


def direct_links_between_nodes(trial: Trial) -> int:
    return sum(tcp_connections(rank["pid"]) for rank in trial.job.status()["ranks"]) // 2


def wait_until_relayed(trial: Trial) -> None:
    trial.job.wait_for(lambda: direct_links_between_nodes(trial) == 0, "relayed links")
    trial.wait_for_progress()


def test_most_links_of_an_all_to_all_take_no_connection_and_survive_a_drain(ferry: Ferry) -> None:
    trial = Trial(ferry, "-n 96 --local 13 --spares 1 --slots 8", timing=["--rate", 300],
                  settings=["--every-pair", "--late-pairs", 60, "--state", "10K", "--progress", 5])
    assert direct_links_between_nodes(trial) < 96 * 88 / 2 * 0.6
    trial.job.drain("local1")
    trial.wait_for_progress()
    trial.finish()


@pytest.mark.parametrize("method", ["stop-and-copy", "replay"])
@pytest.mark.usefixtures("relayed_halos")
def test_short_halos_are_relayed_again_after_each_move(ferry: Ferry, method: str) -> None:
    trial = Trial(ferry, HALO_LAYOUT, settings=HALOS)
    wait_until_relayed(trial)
    trial.job.drain("local1", "--method", method)
    wait_until_relayed(trial)
    ferry.command("undrain", "local1").ok()
    trial.job.move([3], "local1", "--method", method)
    trial.wait_for_progress()
    trial.finish()


@pytest.mark.usefixtures("relayed_halos")
def test_broken_trunks_a_cut_and_a_drained_nodes_loss_of_power_lose_nothing(
        ferry: Ferry, cluster: Callable[..., Cluster]) -> None:
    hosts = cluster(3, slots=8)
    trial = Trial(ferry, "-n 16 --spares 1", settings=HALOS, start=hosts.start)
    wait_until_relayed(trial)
    hosts.network.cut(["host0"], ["host1"])
    time.sleep(1)
    hosts.network.heal()
    trial.wait_for_progress()
    hosts.network.reset_connections("host1")
    trial.wait_for_progress()
    hosts.command("drain", "host1").ok()
    hosts.power_off("host1")
    wait_until_relayed(trial)
    trial.finish()


@pytest.mark.usefixtures("relayed_halos")
def test_ranks_that_lose_their_ports_go_on_over_direct_links(ferry: Ferry) -> None:
    trial = Trial(ferry, HALO_LAYOUT, settings=HALOS)
    wait_until_relayed(trial)
    for rank in random.Random(1).sample(trial.job.status()["ranks"], 3):
        for link in borrow_links(rank["pid"]):
            with link:
                reset(link)
    trial.wait_for_progress()
    assert direct_links_between_nodes(trial) > 0
    trial.finish()


@pytest.mark.usefixtures("relayed_halos")
def test_a_stopped_receiver_holds_up_no_other_relayed_link(ferry: Ferry) -> None:
    job = ferry.start("-n", 16, "--local", 2, program("channels/one_stopped"))
    job.wait_for_output("waiting", 16)
    pid = job.rank(15)["pid"]
    assert tcp_connections(pid) == 0
    os.kill(pid, signal.SIGSTOP)
    (ferry.directory / "go").touch()
    job.wait_for_output("the others are done")
    os.kill(pid, signal.SIGCONT)
    assert job.wait().ok().stdout.count("ok\n") == 1
