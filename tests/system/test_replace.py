"""`ferry replace`: another machine takes the place of a node that has left."""

import json
import os
import signal
from collections.abc import Callable

import pytest

from harness import FERRY, Cluster, Ferry, is_alive, wait_until
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter
from harness.cluster import PORT
from harness.ferry import Job
from harness.processes import send_signal
from harness.sshd import SshHosts
from harness.trial import Trial

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="sshd and network namespaces need root")


def names(job: Job) -> list[str]:
    return [node["name"] for node in job.status()["nodes"]]


def test_a_job_outlives_all_the_machines_that_it_began_with(ferry: Ferry) -> None:
    trial = Trial(ferry, "-n 4 --local 2")
    job = trial.job
    for old, new in ("local0", "ada"), ("local1", "bob"), ("ada", "cy"):
        pid = job.node(old)["pid"]
        job.drain(old)
        assert job.ferry("replace", "--json", old, new).ok().json()["ok"]
        wait_until(lambda pid=pid: not is_alive(pid), f"the agent of {old} to leave")
    (contact,) = ferry.home.glob("jobs/*.json")
    assert [node["name"] for node in json.loads(contact.read_text())["nodes"]] == names(job) == ["cy", "bob"]
    job.wait_for(lambda: trial.placement() == ["cy", "cy", "bob", "bob"], "the ranks to spread out")
    history = job.ferry("history", "--json").ok().json()
    ways = [(move["from"], move["to"]) for move in history["moves"] if move["rank"] == 0]
    assert ways[:3] == [("local0", "local1"), ("local1", "ada"), ("ada", "bob")]
    assert [event["node"] for event in history["events"] if event["event"] == "rejoined"] == ["ada", "bob", "cy"]
    job.wait_for(lambda: "cy has taken the place of ada" in job.stderr, "the launcher to say so")
    job.process.kill()
    trial.attach()
    trial.finish()
    ferry.check_nothing_left()


def test_only_a_node_that_has_left_is_replaced_and_only_by_a_new_name(ferry: Ferry) -> None:
    job = ferry.start("-n", 2, "--local", 3, "--spares", 1, CHATTER).wait_running()
    for node in "local0", "local2":
        refused = job.ferry("replace", node, "new")
        assert refused.status == 1 and f"run `ferry drain {node}` first" in refused.stderr
    job.drain("local2")
    refused = job.ferry("replace", "local2", "local1")
    assert refused.status == 1 and "local1 is a node of the job already" in refused.stderr
    for words in ["local2"], ["local9", "new"], ["local2", "new[1-2]"], ["local2", "a b"], ["local[1-2]", "new"]:
        assert job.ferry("replace", *words).status == 2, words
    job.ferry("replace", "local2", "new").ok()
    pid = job.node("new")["pid"]
    job.ferry("replace", "local2", "new").ok()
    assert names(job) == ["local0", "local1", "new"] and job.node("new")["pid"] == pid
    for command in ["undrain", "local2"], ["rejoin", "local2"], ["replace", "local2", "other"]:
        assert "new has taken its place" in job.ferry(*command).stderr
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_a_silent_node_with_ranks_keeps_its_place(ferry: Ferry) -> None:
    job = ferry.start("-n", 2, "--local", 2, CHATTER).wait_running()
    pid = job.node("local1")["pid"]
    send_signal([pid], signal.SIGSTOP)
    job.wait_for(lambda: job.node("local1")["state"] == "lost", "local1 to be lost")
    refused = job.ferry("replace", "local1", "new")
    assert refused.status == 1 and "lost with ranks" in refused.stderr
    send_signal([pid], signal.SIGCONT)
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_a_lost_root_that_wakes_after_its_replacement_leaves(ferry: Ferry) -> None:
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    job = trial.job
    job.move([0], "local2")
    old = job.node("local0")["pid"]
    send_signal([old], signal.SIGSTOP)
    job.wait_for(
        lambda: [node["state"] for node in job.status()["nodes"]] == ["lost", "active", "active"], "a new root"
    )
    job.ferry("replace", "local0", "new").ok()
    job.move([1], "new")
    send_signal([old], signal.SIGCONT)
    wait_until(lambda: not is_alive(old), "the old agent to leave")
    trial.wait_for_progress()
    assert trial.placement() == ["local2", "new"]
    trial.finish()


def test_a_standing_agent_takes_a_place(ferry: Ferry, cluster: Callable[..., Cluster]) -> None:
    nodes = cluster(2, logins=("head", "fresh"))
    job = nodes.start("-n", 2, CHATTER).wait_running()
    job.drain("host0")
    nodes.power_off("host0")
    refused = job.ferry("replace", "host0", f"fresh:{PORT}")
    assert refused.status == 1 and "start `ferry agent` there" in refused.stderr
    assert names(job) == ["host0", "host1"]
    nodes.start_agent("fresh")
    job.ferry("replace", "host0", f"fresh:{PORT}").ok()
    job.drain("host1")
    assert job.node("fresh")["ranks"] == [0, 1]
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


@needs_root
@pytest.mark.privileged
class TestSsh:
    """Only rank 1 moves: it has no file, and hosts with different boot ids share no disk."""

    @pytest.fixture
    def hosts(self, ferry: Ferry) -> SshHosts:
        return ferry.own(SshHosts(ferry, 4))

    def test_the_new_machine_returns_by_itself_and_the_old_one_does_not(self, ferry: Ferry, hosts: SshHosts) -> None:
        for name in hosts.names:
            hosts.network.make_private(name, ferry.home)
        job = hosts.start("-n", 2, "--host", "host[0-1]", CHATTER).wait_running()
        job.drain("host1")
        hosts.power_off("host1")
        assert job.ferry("replace", "host1", "head:1:2:3").status == 2
        assert (
            "address of the job's node host0" in job.ferry("replace", "host1", hosts.network.addresses["host0"]).stderr
        )
        job.ferry("replace", "host1", "host3").ok()
        hosts.power_on("host1")
        outdated = ferry.command("rejoin", inside=hosts.network.inside("host1"))
        assert outdated.status == 2 and "has no node host1" in outdated.stderr
        job.drain("host3")
        hosts.power_off("host3")
        hosts.power_on("host3")
        job.wait_for(lambda: job.rank(1)["node"] == "host3", "rank 1 to spread out")
        assert "host3" in hosts.network.hosts["host0"].shell(f"cat {ferry.home}/jobs/*.json")
        expect_all_chatter(finish_chatter(ferry, job).stdout, 2)

    def test_the_local_files_of_a_replaced_node_go_to_its_successor(self, ferry: Ferry, hosts: SshHosts) -> None:
        disk = ferry.make_directory(ferry.root / "disk")
        for name in hosts.names:
            hosts.network.make_private(name, disk)
        script = f"echo began on $(hostname) >{disk}/result; {CHATTER}; echo ended >>{disk}/result"
        job = hosts.start(
            "-n", 2, "--host", "host[0-2]", "--spares", 1, "--local-dir", disk, "sh", "-c", script
        ).wait_running()
        job.drain("host0")
        hosts.power_off("host0")
        ferry.execute(
            *hosts.ssh.split(), "host3", f"FERRY_HOME={ferry.home} {FERRY} rejoin --replace host0", inside=job.inside
        ).ok()
        assert "host0 was replaced, so its local files are now on host3" in finish_chatter(ferry, job).stderr
        assert hosts.network.hosts["host3"].shell(f"cat {disk}/result") == "began on host0\nended\n"
