"""A silent node is waited for, a dead one is not, and a job that has ended stays ended."""

import signal
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.load import Load, give_notice, notice_options
from harness.processes import send_signal
from harness.sshd import SshHosts

AT_ONCE_SECONDS = 120  # far below the default node timeout


@pytest.fixture
def over_ssh(ferry, namespaces):
    """Gives SshHosts, and the options that start a job on all of them."""
    def make(count):
        hosts = ferry.own(SshHosts(ferry, count))
        return hosts, ["--host", ",".join(hosts.names)]
    return make


def wait_to_hear(job, text):
    job.wait_for(lambda: text in job.stderr, repr(text))


def commands_on(hosts, name, subcommand):
    def words(pid):
        try:
            return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except OSError:
            return []
    return [pid for pid in hosts.network.processes(name) if words(pid)[1:2] == [subcommand]]


def test_a_node_with_a_notice_may_lose_power_once_it_has_drained(ferry, cluster):
    hosts = cluster(3, slots=None)
    hosts.network.cap_links(hosts.names, "100mbit")
    load = Load(hosts, 4, 1, *notice_options(ferry, period=1))
    give_notice(ferry, "host1")
    load.job.wait_for(lambda: hosts.has_drained("host1"), "the drain")
    hosts.power_off_together(["host1"])
    load.wait_for_step(30)
    assert load.rank_counts() == {"host0": 2, "host2": 2}
    load.finish()


def test_by_default_a_job_outlasts_an_outage_of_the_switch_and_says_so(cluster):
    hosts = cluster(6, slots=None)
    load = Load(hosts, 8, 2, pause_seconds=0.2)
    time.sleep(3)
    hosts.network.lose_switch()
    time.sleep(150)
    assert "waiting for the job's nodes" in load.job.stderr and "900 s" in load.job.stderr
    hosts.network.heal()
    load.wait_for_step(120)
    assert "the job goes on" in load.finish().stderr


def test_a_firewall_that_rejects_by_icmp_is_no_death(cluster):
    hosts = cluster(3)
    load = Load(hosts, 3, 0)
    host = hosts.network.hosts["host1"]
    host.shell("nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; };"
               "add rule ip wall in iifname eth0 meta l4proto tcp reject'")
    wait_to_hear(load.job, "waiting for host1")
    time.sleep(20)
    host.shell("nft flush ruleset")
    load.wait_for_step(120)
    load.finish()


@pytest.mark.parametrize("victim", ["host0", "host2"])
def test_a_host_whose_agent_is_gone_stops_the_job_at_once(cluster, victim):
    hosts = cluster(4)
    load = Load(hosts, 3, 1)
    hosts.kill(victim)
    run = load.job.wait(AT_ONCE_SECONDS)
    assert run.status == 125 and f"node {victim} was lost (its agent died)" in run.stderr


def test_so_does_the_only_node(cluster):
    hosts = cluster(1)
    load = Load(hosts, 2, 0)
    hosts.kill("host0")
    run = load.job.wait(AT_ONCE_SECONDS)
    assert run.status == 125 and "node host0 was lost (its agent died)" in run.stderr


@pytest.mark.privileged
def test_a_host_is_waited_for_until_it_has_rebooted(over_ssh):
    hosts, options = over_ssh(3)
    load = Load(hosts, 3, 0, *options)
    hosts.power_off("host1")
    wait_to_hear(load.job, "waiting for host1")
    hosts.power_on("host1")
    run = load.job.wait(AT_ONCE_SECONDS)
    assert run.status == 125 and "node host1 was lost (its agent died)" in run.stderr


def test_a_longer_timeout_outlasts_the_root_and_reaches_its_next_agent(cluster):
    hosts = cluster(3)
    load = Load(hosts, 2, 1, "--node-timeout", 8)
    load.job.ferry("set", "node-timeout", 600).ok()
    load.job.drain("host0")
    hosts.restart("host0")
    load.job.wait_for(lambda: load.job.node("host0")["state"] == "spare", "the node to rejoin")
    load.job.move([0], "host0")
    assert load.job.status()["node_timeout_seconds"] == 600
    hosts.network.lose_switch()
    time.sleep(30)
    hosts.network.heal()
    load.wait_for_step(120)
    load.finish()


def test_a_shorter_timeout_ends_the_wait(cluster):
    hosts = cluster(3)
    load = Load(hosts, 3, 0)
    hosts.power_off("host2")
    wait_to_hear(load.job, "waiting for host2")
    longer = load.job.ferry("set", "--json", "node-timeout", 3600).ok()
    assert longer.json()["ok"] and "no word reaches host2" in longer.stderr
    load.job.ferry("set", "node-timeout", 5).ok()
    run = load.job.wait(AT_ONCE_SECONDS)
    assert run.status == 125 and "node host2 was lost (silent for over 5 s)" in run.stderr


@pytest.mark.parametrize("words, complaint", [
    (["node-timeout"], "expected 'node-timeout SECONDS'"), (["colour", "1"], "found 'colour 1'"),
    (["node-timeout", "15m"], "a number of seconds, not '15m'"), (["node-timeout", "0"], "positive"),
    (["node-timeout", "nan"], "positive"), (["node-timeout", "2147483647"], "at most 1000000000 seconds")])
def test_a_bad_setting_is_bad_usage(ferry, words, complaint):
    answer = ferry.command("set", *words)
    assert answer.status == 2 and complaint in answer.stderr


@pytest.mark.parametrize("launcher", ["none", pytest.param("ssh", marks=pytest.mark.privileged)])
def test_a_job_that_has_ended_stays_ended_when_a_hung_node_wakes(cluster, over_ssh, launcher):
    hosts, options = over_ssh(6) if launcher == "ssh" else (cluster(6, slots=None), [])
    first = Load(hosts, 8, 2, *options, "--node-timeout", 60, pause_seconds=0.2)
    time.sleep(3)
    sleepers = hosts.network.processes("host2")
    send_signal(sleepers, signal.SIGSTOP)
    assert first.job.wait(100).status == 125
    time.sleep(20)
    send_signal(sleepers, signal.SIGCONT)
    for delay in 5, 85:
        time.sleep(delay)
        load = Load(hosts, 8, 2, *options, pause_seconds=0.2)
        load.job.ferry("drain", "host1").ok()
        load.job.ferry("undrain", "host1").ok()  # or the next job would leave it out
        load.finish()


def test_spares_are_free_soon_after_an_outage_that_has_ended_the_job(cluster):
    hosts = cluster(12, slots=None)
    first = Load(hosts, 10, 2, "--node-timeout", 60, pause_seconds=0.3)
    time.sleep(3)
    hosts.network.lose_switch()
    time.sleep(80)
    hosts.network.heal()
    time.sleep(30)
    assert first.job.wait().status == 125
    Load(hosts, 10, 2, pause_seconds=0.3).finish()


@pytest.mark.privileged
def test_nodes_go_on_returning_after_the_launchers_host_has_rebooted(over_ssh):
    hosts, options = over_ssh(4)
    load = Load(hosts, 3, 1, *options, pause_seconds=0.2)
    time.sleep(2)
    hosts.network.isolate("head")
    send_signal(hosts.network.processes("head"), signal.SIGKILL)
    wait_until(lambda: not hosts.network.processes("head"), "the launcher's host to be off")
    hosts.network.reconnect("head")
    time.sleep(10)
    load.attach()
    load.wait_for_step(30)
    hosts.power_off("host3")
    time.sleep(10)
    hosts.power_on("host3")
    load.job.wait_for(lambda: load.job.node("host3")["state"] == "spare", "the node to return", 100)
    load.finish()


@pytest.mark.privileged
def test_a_job_keeps_one_watch_however_often_it_is_attached(over_ssh):
    hosts, options = over_ssh(2)
    load = Load(hosts, 1, 1, *options)
    for _ in range(2):
        load.job.process.kill()
        load.job.wait()
        load.attach()
        load.wait_for_step(60)
    wait_until(lambda: len(commands_on(hosts, "head", "watch")) == 1, "the needless watches to exit")
    load.finish()


def test_nodes_open_again_after_a_glitch_of_their_health_command(ferry, cluster):
    hosts, glitch = cluster(8, slots=None), ferry.directory / "glitch"
    load = Load(hosts, 12, 2, "--health-command", f"test ! -e {glitch}", pause_seconds=0.2)
    time.sleep(7)
    glitch.touch()
    time.sleep(6)
    glitch.unlink()
    time.sleep(90)
    assert "may take ranks again (its health command has passed for 60 s)" in load.job.stderr
    load.job.drain(max(load.rank_counts()), "--timeout", 30)
    load.finish()


def test_a_node_that_an_operator_has_drained_too_stays_closed(ferry, cluster):
    hosts = cluster(4)
    load = Load(hosts, 2, 2, *notice_options(ferry, period=1))
    give_notice(ferry, "host2", "host3")
    load.job.wait_for(lambda: hosts.has_drained("host2") and hosts.has_drained("host3"), "the drains")
    load.job.drain("host2")
    for name in "host2", "host3":
        (ferry.directory / f"notice.{name}").unlink()
        time.sleep(3)
    load.job.wait_for(lambda: load.job.node("host3")["state"] == "spare", "the other node to open")
    assert load.job.node("host2")["state"] == "drained"
    load.finish()
