"""`ferry roll`: each node is drained, gets the admin's command once, and returns."""

import os
import signal

import pytest

from harness import FERRY, Ferry, is_alive, wait_until
from harness.admin import Turns
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter
from harness.ferry import Job
from harness.processes import Running, family_of, send_signal
from harness.sshd import SshHosts
from harness.trial import Trial

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="sshd and network namespaces need root")


def start_roll(ferry: Ferry, job: Job, turns: Turns, *options: object) -> Running:
    if "--reboot" not in options:
        options = "--no-reboot", *options
    return ferry.spawn(FERRY, "roll", "--exec", turns.command, *options, inside=job.inside)


def start_chatter(ferry: Ferry, nodes: int = 3, spares: int = 1) -> Job:
    return ferry.start("-n", 2, "--local", nodes, "--spares", spares, CHATTER).wait_running()


def states(job: Job) -> list[str]:
    return sorted(node["state"] for node in job.status()["nodes"])


def test_each_node_is_drained_switched_off_and_brought_back_once(ferry: Ferry) -> None:
    trial, turns = Trial(ferry, "-n 4 --local 3 --spares 1"), Turns(ferry)
    job = trial.job
    roll = start_roll(ferry, job, turns, "--json")
    for _ in range(3):
        node = turns.take(roll)
        assert job.node(node)["state"] == "drained" and states(job) == ["active", "active", "drained"]
        assert job.status()["roll"]["running"] == [node]
        job.kill_node(node)
        turns.end(node)
    assert roll.wait().ok().json()["done"] == turns.nodes() == ["local2", "local0", "local1"]
    assert states(job) == ["active", "active", "spare"]
    assert [rank["epoch"] for rank in job.status()["ranks"]] == [1, 1, 1, 1]
    assert "a new --name" in start_roll(ferry, job, turns).wait().ok().stderr
    again = start_roll(ferry, job, turns, "--name", "next week", "--grace", 0, "local0")
    turns.end(turns.take(again))
    again.wait().ok()
    assert turns.nodes()[3:] == ["local0"]
    trial.finish()
    ferry.check_nothing_left()


def test_as_many_nodes_are_away_as_there_are_spares(ferry: Ferry) -> None:
    job, turns = start_chatter(ferry, nodes=4, spares=2), Turns(ferry)
    roll = start_roll(ferry, job, turns, "--grace", 0)
    for _ in range(2):
        away = [turns.take(roll), turns.take(roll)]
        assert states(job).count("drained") == 2 and turns.nodes()[-2:] == away
        for node in away:
            turns.end(node)
    roll.wait().ok()
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_a_repeated_roll_goes_on_after_the_loss_of_its_command_and_the_root(ferry: Ferry) -> None:
    job, turns = start_chatter(ferry, nodes=4, spares=2), Turns(ferry)
    options = "--grace", 0, "--at-once", 1, "local0", "local3", "local2", "local1"
    job.move([0], "local2")
    roll = start_roll(ferry, job, turns, *options)
    turns.end(turns.take(roll))
    assert turns.take(roll) == "local3"
    roll.process.kill()
    job.kill_node("local0")
    roll = start_roll(ferry, job, turns, *options)
    roll.wait_for_output("local3: waiting for the command that an earlier")
    turns.end("local3")
    for _ in range(2):
        turns.end(turns.take(roll))
    roll.wait().ok()
    assert turns.nodes() == ["local0", "local3", "local2", "local1"]
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_a_second_roll_takes_over_from_the_first(ferry: Ferry) -> None:
    job, turns = start_chatter(ferry), Turns(ferry)
    first = start_roll(ferry, job, turns, "--grace", 0, "local0")
    turns.take(first)
    second = start_roll(ferry, job, turns, "--grace", 0, "local0")
    assert "another `ferry roll` has taken over" in first.wait().stderr
    turns.end("local0")
    second.wait().ok()
    assert turns.nodes() == ["local0"]
    finish_chatter(ferry, job)


@pytest.mark.parametrize("status, words", [(3, "with status 3"), (255, "no reboot has followed")])
def test_a_command_that_fails_stops_the_roll_and_is_tried_again(ferry: Ferry, status: int, words: str) -> None:
    job, turns = start_chatter(ferry), Turns(ferry)
    roll = start_roll(ferry, job, turns, "--grace", 0, "--json")
    turns.end(turns.take(roll))
    turns.end(turns.take(roll), status)
    stopped = roll.wait()
    assert stopped.status == 1 and words in stopped.json()["error"]
    assert stopped.json()["left"] == ["local0", "local1"] and job.node("local0")["state"] == "drained"
    roll = start_roll(ferry, job, turns, "--grace", 0)
    for _ in range(2):
        turns.end(turns.take(roll))
    roll.wait().ok()
    assert turns.nodes() == ["local2", "local0", "local0", "local1"]
    finish_chatter(ferry, job)


def test_a_command_whose_end_nobody_has_seen_is_left_to_the_user(ferry: Ferry) -> None:
    job, turns = start_chatter(ferry, nodes=4, spares=2), Turns(ferry)
    options = "--grace", 0, "local2", "local3"
    roll = start_roll(ferry, job, turns, *options)
    assert {turns.take(roll), turns.take(roll)} == {"local2", "local3"}
    victims = [pid for pid in family_of(roll.pid) if pid != roll.pid]
    send_signal(victims, signal.SIGSTOP)
    send_signal(victims, signal.SIGKILL)
    stopped = roll.wait()
    assert stopped.status == 1 and "--done local2 or --again local2" in stopped.stderr
    roll = start_roll(ferry, job, turns, *options, "--done", "local2", "--again", "local3")
    turns.end(turns.take(roll))
    roll.wait().ok()
    assert sorted(turns.nodes()) == ["local2", "local3", "local3"]
    finish_chatter(ferry, job)


def test_the_command_may_replace_its_node(ferry: Ferry) -> None:
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    command = "roll", "--no-reboot", "local[0-2]", "--exec", f"{FERRY} replace $FERRY_NODE new-$FERRY_NODE"
    trial.job.ferry(*command).ok()
    trial.job.ferry(*command).ok()
    assert [node["name"] for node in trial.job.status()["nodes"]] == [f"new-local{i}" for i in range(3)]
    trial.finish()
    ferry.check_nothing_left()


def test_a_machine_that_comes_during_the_roll_after_its_places_turn_gets_its_own(ferry: Ferry) -> None:
    job, turns = start_chatter(ferry, nodes=4, spares=2), Turns(ferry)
    options = "--grace", 0, "--at-once", 1, "local2", "local3"
    roll = start_roll(ferry, job, turns, *options)
    turns.end(turns.take(roll))
    assert turns.take(roll) == "local3"
    job.drain("local2")
    job.ferry("replace", "local2", "fresh").ok()
    turns.end("local3")
    stopped = roll.wait()
    assert stopped.status == 1 and "since its turn" in stopped.stderr
    roll = start_roll(ferry, job, turns, *options)
    turns.end(turns.take(roll))
    roll.wait().ok()
    assert turns.nodes() == ["local2", "local3", "fresh"]
    finish_chatter(ferry, job)


def test_a_roll_opens_no_drained_node_unless_it_is_named(ferry: Ferry) -> None:
    job = start_chatter(ferry, nodes=4, spares=2)
    job.drain("local3")
    command = "roll", "--no-reboot", "--grace", 0, "--exec", "true"
    refused = job.ferry(*command)
    assert refused.status == 1 and "--except local3" in refused.stderr
    job.ferry(*command, "--except", "local3").ok()
    assert job.node("local3")["state"] == "drained"
    job.ferry(*command, "local3").ok()
    assert job.node("local3")["state"] == "spare"
    finish_chatter(ferry, job)


def test_bad_usage_changes_nothing(ferry: Ferry) -> None:
    job = start_chatter(ferry)
    for words in [
        "--no-reboot",
        "--exec true",
        "--exec true --reboot --no-reboot",
        "--exec true --no-reboot local9",
        "--exec true --no-reboot --at-once 0",
        "--exec true --no-reboot --grace -1",
        "--exec true --reboot --grace 5",
        "--exec true --no-reboot --except local[0-2]",
        "--exec true --no-reboot --method x",
    ]:
        assert job.ferry("roll", *words.split()).status == 2, words
    assert job.status()["roll"] is None and states(job) == ["active", "active", "spare"]
    finish_chatter(ferry, job)


@needs_root
@pytest.mark.privileged
class TestSsh:
    """Only rank 1 moves: it has no file, and hosts with different boot ids share no disk."""

    @pytest.fixture
    def hosts(self, ferry: Ferry) -> SshHosts:
        return ferry.own(SshHosts(ferry, 3))

    @pytest.fixture
    def job(self, hosts: SshHosts) -> Job:
        return hosts.start("-n", 2, "--host", "host[0-2]", "--spares", 1, CHATTER).wait_running()

    def test_a_node_takes_no_rank_between_two_reboots_of_one_command(
        self, ferry: Ferry, hosts: SshHosts, job: Job
    ) -> None:
        turns = Turns(ferry)
        roll = start_roll(ferry, job, turns, "host1")
        old = job.node(turns.take(roll))["pid"]
        hosts.power_off("host1")
        hosts.power_on("host1")
        job.wait_for(lambda: job.node("host1")["pid"] not in (old, 0), "`ferry watch` to bring it back")
        assert job.ferry("move", 1, "--to", "host1").status == 1
        hosts.power_off("host1")
        turns.end("host1", 255)
        hosts.power_on("host1")
        roll.wait().ok()
        job.move([1], "host1")
        expect_all_chatter(finish_chatter(ferry, job).stdout, 2)

    def test_the_roll_stops_at_a_node_that_does_not_come_back_and_resumes(
        self, ferry: Ferry, hosts: SshHosts, job: Job
    ) -> None:
        turns = Turns(ferry)
        roll = start_roll(ferry, job, turns, "--reboot", "--timeout", 0.1, "host2", "host1")
        hosts.power_off(turns.take(roll))
        hosts.network.reconnect("host2")  # so that calls fail at once
        turns.end("host2")
        stopped = roll.wait()
        assert stopped.status == 1 and "host2 has not come back" in stopped.stderr
        assert job.node("host1")["state"] == "active" and "roll: host2 returning" in job.ferry("status").stdout
        hosts.power_on("host2")
        roll = start_roll(ferry, job, turns, "--reboot", "host2", "host1")
        turns.end(turns.take(roll))
        roll.wait_for_output("host1: not back yet: it has not rebooted")
        hosts.power_off("host1")
        hosts.power_on("host1")
        roll.wait().ok()
        assert turns.nodes() == ["host2", "host1"]
        expect_all_chatter(finish_chatter(ferry, job).stdout, 2)

    def test_a_scheduled_shutdown_keeps_the_node_drained_beyond_the_grace(
        self, ferry: Ferry, hosts: SshHosts, job: Job
    ) -> None:
        schedule = "mkdir -p /run/systemd/shutdown; touch /run/systemd/shutdown/scheduled"
        roll = ferry.spawn(
            *(FERRY, "roll", "host2", "--no-reboot", "--grace", 0),
            *("--exec", f"{hosts.ssh} $FERRY_HOST '{schedule}'"),
            inside=job.inside,
        )
        roll.wait_for_output("host2: not back yet: it is about to shut down")
        assert job.node("host2")["state"] == "drained"
        hosts.power_off("host2")
        hosts.power_on("host2")
        roll.wait().ok()
        finish_chatter(ferry, job)

    def test_a_roll_that_has_rebooted_its_own_host_resumes_elsewhere(
        self, ferry: Ferry, hosts: SshHosts, job: Job
    ) -> None:
        turns = Turns(ferry)
        words = "roll", "--no-reboot", "--exec", turns.command, "host2"
        roll = ferry.spawn(FERRY, *words, inside=hosts.network.inside("host2"))
        hosts.power_off(turns.take(roll))
        wait_until(lambda: not is_alive(roll.pid), "the roll to die")
        hosts.power_on("host2")
        start_roll(ferry, job, turns, "host2").wait().ok()
        assert turns.nodes() == ["host2"] and job.node("host2")["state"] == "spare"
        finish_chatter(ferry, job)
