"""Nodes and launchers that are killed, paused or cut off."""

import re
import time

import pytest

from harness import FERRY, is_alive, wait_until
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter, wait_for_chatter

NODE_TIMEOUT = 4


def start(cluster, spares=0):
    nodes = cluster(4)
    job = nodes.start("-n", 4 - spares, "--spares", spares, "--node-timeout", NODE_TIMEOUT, CHATTER)
    wait_for_chatter(job, range(4 - spares))
    return nodes, job.wait_running()


def rank_pids(job):
    return [rank["pid"] for rank in job.status()["ranks"]]


def wait_until_free(nodes):
    """A standing agent takes a new job only when it is done with the last."""
    wait_until(lambda: nodes.start("-n", 4, "true").wait().status == 0, "every agent to be free")


FAULTS = {
    "power_off": lambda nodes, name: nodes.power_off(name),
    "pause": lambda nodes, name: nodes.pause(name),
    "isolate": lambda nodes, name: nodes.network.isolate(name),
    "mute": lambda nodes, name: nodes.network.isolate(name, hearing=True),
    "restart": lambda nodes, name: nodes.restart(name),
}


def mend(nodes, name):
    nodes.network.heal()
    nodes.resume(name)
    if not nodes.agents[name].is_running():
        nodes.start_agent(name)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_root_without_ranks_can_fail_unannounced_and_come_back(ferry, cluster, fault):
    nodes, job = start(cluster, spares=1)
    job.move([0], "host3")
    FAULTS[fault](nodes, "host0")
    time.sleep(2 * NODE_TIMEOUT)
    wait_for_chatter(job, range(3))
    mend(nodes, "host0")
    job.wait_for(lambda: job.node("host0")["state"] == "spare", "the node to rejoin")
    job.move([1], "host0")
    expect_all_chatter(finish_chatter(ferry, job).stdout, 3)


@pytest.mark.parametrize("fault, victim", [("power_off", 0), ("pause", 2), ("isolate", 0),
                                           ("mute", 2)])
def test_a_lost_host_stops_the_job_everywhere(ferry, cluster, fault, victim):
    nodes, job = start(cluster)
    pids = rank_pids(job)
    FAULTS[fault](nodes, f"host{victim}")
    run = job.wait()
    assert run.status == 125
    assert re.search(rf"node host{victim} was lost \(silent.*\) with rank {victim}, in no phase",
                     run.stderr)
    nodes.resume(f"host{victim}")
    wait_until(lambda: not any(map(is_alive, pids)), "the ranks to end, also those cut off")
    mend(nodes, f"host{victim}")
    wait_until_free(nodes)


def test_a_root_that_is_close_to_stopping_the_job_is_not_drained_away(cluster):
    """The next root would count the host's silence anew."""
    nodes = cluster(3)
    job = nodes.start("-n", 2, "--spares", 1, "--node-timeout", 20, CHATTER)
    job.wait_running().move([0], "host2")
    nodes.power_off("host1")
    job.wait_for(lambda: job.node("host1")["state"] == "lost", "the root to miss the host")
    time.sleep(14)
    assert job.ferry("drain", "host0").status != 0
    assert job.wait().status == 125


@pytest.mark.parametrize("fault", ["pause", "isolate"])
def test_a_host_that_is_back_within_the_timeout_costs_only_time(ferry, cluster, fault):
    nodes = cluster(3)
    job = nodes.start("-n", 3, "--node-timeout", 20, CHATTER)
    wait_for_chatter(job, range(3))
    FAULTS[fault](nodes, "host0")
    job.wait_for(lambda: job.node("host0")["state"] == "lost", "the others to close ranks")
    wait_for_chatter(job, [1, 2])
    mend(nodes, "host0")
    wait_for_chatter(job, range(3))
    expect_all_chatter(finish_chatter(ferry, job).stdout, 3)


@pytest.mark.parametrize("fault, victim", [("isolate", 0), ("isolate", 1), ("mute", 2), ("pause", 0)])
def test_a_fault_during_mpi_init_that_heals_in_time_costs_only_time(ferry, cluster, fault, victim):
    """Rank 2 comes late to MPI_Init, so the others are in it before the fault and all during it."""
    nodes = cluster(3)
    script = f"[ $FERRY_RANK != 2 ] || until [ -e go ]; do sleep 0.05; done; exec {CHATTER}"
    job = nodes.start("-n", 3, "--node-timeout", 20, "sh", "-c", script)
    job.wait_for(lambda: nodes.network.hosts["host1"].shell("ss -Htnp | grep chatter || true"),
                 "rank 1 to wait for the others")
    job.wait_for(lambda: all(node["state"] == "active" for node in job.status()["nodes"]), "every node to report")
    FAULTS[fault](nodes, f"host{victim}")
    (ferry.directory / "go").touch()
    job.wait_for(lambda: job.node(f"host{victim}")["state"] == "lost", "the others to close ranks")
    time.sleep(2 * NODE_TIMEOUT)
    assert job.stdout == ""
    mend(nodes, f"host{victim}")
    wait_for_chatter(job, range(3))
    expect_all_chatter(finish_chatter(ferry, job).stdout, 3)


def test_a_broken_link_to_the_root_is_gone_round(ferry, cluster):
    nodes, job = start(cluster)
    nodes.network.cut(["host1"], ["host0"])
    time.sleep(2 * NODE_TIMEOUT)
    wait_for_chatter(job, range(4))
    nodes.network.heal()  # for the ranks' own MPI_Finalize
    expect_all_chatter(finish_chatter(ferry, job).stdout, 4)


def test_a_job_whose_ranks_do_not_need_a_broken_link_ends_while_it_is_broken(ferry, cluster):
    nodes = cluster(4)
    script = "echo; until [ -e stop ]; do sleep 0.05; done; echo $FERRY_RANK"
    job = nodes.start("-n", 4, "--node-timeout", NODE_TIMEOUT, "sh", "-c", script)
    job.wait_for_output("\n", 4)
    nodes.network.cut(["host1"], ["host0"])
    time.sleep(2 * NODE_TIMEOUT)
    assert "".join(finish_chatter(ferry, job).lines()) == "0123"


def test_the_launcher_says_so_when_every_node_has_lost_power(ferry, cluster):
    nodes, job = start(cluster)
    for name in nodes.names:
        nodes.power_off(name)
    run = job.wait()
    assert run.status == 125 and "node host3 was lost" in run.stderr


def test_a_job_whose_launcher_is_cut_off_is_taken_up_on_one_of_its_nodes(ferry, cluster):
    nodes, job = start(cluster)
    nodes.network.isolate("head")
    first = job.wait()
    assert first.status == 125 and "ferry attach" in first.stderr
    second = finish_chatter(ferry, ferry.spawn(FERRY, "attach", inside=nodes.network.inside("host2")))
    lines = (first.stdout + second.stdout).splitlines()
    expect_all_chatter("\n".join(dict.fromkeys(lines)), 4)


def test_ranks_that_have_exited_are_not_lost_with_their_node(ferry):
    script = "echo $FERRY_RANK; [ $FERRY_RANK = 0 ] || until [ -e stop ]; do sleep 0.05; done"
    job = ferry.start("--local", 3, "-n", 3, "--node-timeout", NODE_TIMEOUT, "sh", "-c", script)
    job.wait_for_output("\n", 3)
    job.wait_for(lambda: job.rank(0)["state"] == "exited", "rank 0 to exit")
    job.kill_node("local0")
    time.sleep(2 * NODE_TIMEOUT)
    assert finish_chatter(ferry, job).lines() == ["0", "1", "2"]
