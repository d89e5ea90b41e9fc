"""Nodes that leave a job and come back, and ranks that spread out onto them."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import FERRY, is_alive, program, wait_until
from harness.chatter import CHATTER, expect_all_chatter
from harness.hold_points import HoldPoints
from harness.processes import send_signal
from harness.sshd import SshHosts
from harness.trial import Trial

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="sshd and network namespaces need root")


def wait_for_state(job, node, state):
    job.wait_for(lambda: job.node(node)["state"] == state, f"{node} to be {state}")


def events(job, kind):
    return [event for event in job.ferry("history", "--json").ok().json()["events"] if event["event"] == kind]


def proc_cmdline(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return b""


def kill_agent(job, node):
    pid = job.node(node)["pid"]
    job.kill_node(node)
    wait_until(lambda: not is_alive(pid), "the agent to die")
    return pid


def test_undrain_starts_an_agent_and_the_crowded_ranks_spread_out(ferry):
    trial = Trial(ferry, "-n 6 --local 3")
    job = trial.job
    job.drain("local0")
    old = kill_agent(job, "local0")
    assert job.ferry("undrain", "--json", "local0").ok().json()["ok"]
    node = job.node("local0")
    assert node["pid"] != old and node["state"] in ("spare", "active")
    job.wait_for(lambda: trial.placement() == [f"local{rank // 2}" for rank in range(6)], "the ranks to spread out")
    assert [event["node"] for event in events(job, "rejoined")] == ["local0"]
    trial.finish()
    ferry.check_nothing_left()


def test_ranks_that_a_user_has_placed_stay_while_others_spread_out(ferry):
    trial = Trial(ferry, "-n 4 --local 4")
    job = trial.job
    job.drain("local0", "--to", "local3")
    job.drain("local1")
    job.ferry("undrain", "local0", "local1").ok()
    job.wait_for(lambda: trial.placement()[1] == "local1", "rank 1 to spread out")
    job.wait_for(lambda: len(job.ferry("history", "--json").json()["moves"]) >= 3, "the history to have that move")
    assert trial.placement() == ["local3", "local1", "local2", "local3"]
    trial.finish()


@pytest.mark.parametrize("options", [[], ["--foreground"]], ids=["background", "foreground"])
def test_rejoin_brings_back_the_root(ferry, options):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    job = trial.job
    job.drain("local0")
    kill_agent(job, "local0")
    assert job.ferry("rejoin").status == 2  # a stand-in is not named after its host
    rejoin = ferry.spawn(FERRY, "rejoin", "local0", *options)
    rejoin.wait_for_output("local0 may take ranks")
    assert job.node("local0")["state"] == "spare"
    job.drain("local1")
    assert trial.placement() == ["local2", "local0"]
    assert not options or rejoin.is_running()
    trial.finish()
    rejoin.wait().ok()
    ferry.check_nothing_left()


def test_a_paused_agent_keeps_its_place(ferry):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    pid = trial.job.node("local2")["pid"]
    send_signal([pid], signal.SIGSTOP)
    undrain = trial.job.ferry("undrain", "local2")
    assert undrain.status == 1 and "is in use, perhaps by its last agent" in undrain.stderr
    send_signal([pid], signal.SIGCONT)
    wait_for_state(trial.job, "local2", "spare")
    assert trial.job.node("local2")["pid"] == pid
    trial.finish()


def test_an_agent_with_another_key_is_not_taken_up(ferry):
    job = ferry.start("--local", 2, "--spares", 1, program("launch/ends"), "never").wait_running()
    (contact,) = ferry.home.glob("jobs/*.json")
    port = json.loads(contact.read_text())["nodes"][1]["port"]
    kill_agent(job, "local1")
    wait_for_state(job, "local1", "lost")
    ferry.execute(FERRY, "agent", "--listen", f"127.0.0.1:{port}", "--key", "-", "--one-job", "--name", "local1",
                  "--rejoin", contact.stem, "--background", input="5a" * 32).ok()
    (stranger,) = (pid for pid in ferry.processes() if b"--rejoin" in proc_cmdline(pid))
    undrain = job.ferry("undrain", "local1")
    assert undrain.status == 1 and job.node("local1")["state"] == "lost"
    send_signal([stranger], signal.SIGKILL)
    wait_until(lambda: not is_alive(stranger), "the stranger to die")
    job.ferry("undrain", "local1").ok()
    (ferry.directory / "stop").touch()
    job.wait().ok()


@needs_root
@pytest.mark.privileged
class TestSsh:
    @pytest.fixture
    def hosts(self, ferry):
        return ferry.own(SshHosts(ferry, 4))

    def test_a_rebooted_node_returns_by_itself_though_the_launcher_is_gone(self, ferry, hosts):
        """Rank 1 has no file: hosts with different boot ids do not count as sharing a disk."""
        job = hosts.start("--accept", "local-sharing", "-n", 3, "--host", "host[0-2]", CHATTER).wait_running()
        job.drain("host1")
        job.process.kill()
        hosts.power_off("host1")
        hosts.power_on("host1")
        wait_until(lambda: job.rank(1)["node"] == "host1", "rank 1 to be back")
        (ferry.directory / "stop").touch()
        rest = job.ferry("attach").ok().stdout
        lines = (job.stdout[:job.stdout.rfind("\n") + 1] + rest).splitlines(keepends=True)
        expect_all_chatter("".join(dict.fromkeys(lines)), 3)
        hosts.stop_servers()
        ferry.check_nothing_left()

    @pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
    def test_a_rank_that_works_on_a_file_server_returns_to_a_rebooted_node_with_default_options(self, ferry, hosts):
        server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
        mount = lambda name: hosts.network.hosts[name].shell(f"bindfs {server} {directory} >/dev/null")
        for name in hosts.names:
            mount(name)
        job = hosts.start("--accept", "fuse", "-n", 3, "--host", "host[0-2]", CHATTER, cwd=directory).wait_running()
        job.drain("host1")
        hosts.power_off("host1")
        hosts.network.hosts["host1"].shell(f"umount --lazy {directory}")
        mount("host1")
        hosts.power_on("host1")
        wait_until(lambda: job.rank(1)["node"] == "host1", "rank 1 to be back")
        (server / "stop").touch()
        expect_all_chatter(job.wait().ok().stdout, 3)

    def test_an_agent_that_the_owner_has_ended_returns_only_at_undrain(self, ferry, hosts):
        trial = Trial(ferry, "-n 2 --host host[0-3] --spares 2", start=hosts.start)
        job = trial.job
        send_signal([job.node("host1")["pid"]], signal.SIGTERM)
        wait_for_state(job, "host1", "drained")
        (spare,) = {"host2", "host3"} - set(trial.placement())
        kill_agent(job, spare)
        job.wait_for(lambda: events(job, "rejoined"), "the spare that died to return")
        job.wait_for(lambda: "has not rebooted" in (ferry.home / "logs/watch.log").read_text(), "an attempt on host1")
        assert [event["node"] for event in events(job, "rejoined")] == [spare]
        job.ferry("undrain", "host1").ok()
        job.move([0], "host1")
        trial.finish()

    @pytest.mark.parametrize("here", [False, True], ids=["by-name", "here"])
    def test_a_drain_between_a_reboot_and_the_return_keeps_the_node_drained(self, ferry, hosts, here):
        job = hosts.start("-n", 2, "--host", "host[0-1]", CHATTER).wait_running()
        job.drain("host1")
        watch = [pid for pid in ferry.processes() if b"\0watch\0" in proc_cmdline(pid)]
        send_signal(watch, signal.SIGSTOP)
        hosts.power_off("host1")
        hosts.power_on("host1")
        if here:
            hosts.network.hosts["host1"].shell(f"mkdir /run/lock; {FERRY} drain --here")
        else:
            job.ferry("drain", "host1").ok()
        send_signal(watch, signal.SIGCONT)
        log = ferry.home / "logs/watch.log"
        job.wait_for(lambda: events(job, "rejoined") or log.exists() and "has not rebooted" in log.read_text(), "an attempt")
        job.wait_for(lambda: job.node("host1")["state"] == "drained", "host1 to be drained")
        assert len(events(job, "rejoined")) == (0 if here else 1)
        assert job.ferry("move", 0, "--to", "host1").status == 1
        (ferry.directory / "stop").touch()
        job.wait().ok()

    def test_a_drain_during_a_reboot_keeps_the_node_drained(self, ferry, hosts):
        job = hosts.start("-n", 2, "--host", "host[0-1]", CHATTER).wait_running()
        job.drain("host1")
        watch = [pid for pid in ferry.processes() if b"\0watch\0" in proc_cmdline(pid)]
        send_signal(watch, signal.SIGSTOP)
        hosts.power_off("host1")
        job.ferry("drain", "host1").ok()
        hosts.power_on("host1")
        send_signal(watch, signal.SIGCONT)
        log = ferry.home / "logs/watch.log"
        takes_ranks = lambda: job.node("host1")["state"] in ("spare", "active")
        job.wait_for(lambda: takes_ranks() or log.exists() and "has not rebooted" in log.read_text(), "an attempt")
        is_back = takes_ranks()
        (ferry.directory / "stop").touch()
        job.wait().ok()
        if is_back:
            pytest.fail("host1 may take ranks again")

    def test_a_watch_waits_for_agents_that_are_silent_at_its_start(self, ferry, hosts):
        job = hosts.start("-n", 1, "--host", "host0", "--rejoin", "manual", CHATTER).wait_running()
        (contact,) = (ferry.home / "jobs").glob("*.json")
        agent = job.node("host0")["pid"]
        send_signal([agent], signal.SIGSTOP)
        (ferry.home / "keys" / contact.stem).unlink()  # as on a host whose home is on a file server
        watch = ferry.spawn(FERRY, "watch", "--job", contact.stem, inside=job.inside)
        with contextlib.suppress(subprocess.TimeoutExpired):
            watch.process.wait(12)  # longer than a call waits
        send_signal([agent], signal.SIGCONT)
        assert watch.is_running()
        (ferry.directory / "stop").touch()
        job.wait().ok()
        watch.wait().ok()

    def test_drain_here_keeps_a_spare_away_that_has_rebooted_without_a_drain(self, ferry, hosts):
        job = hosts.start("-n", 1, "--host", "host[0-1]", "--spares", 1, CHATTER).wait_running()
        wait_for_state(job, "host1", "spare")
        watch = [pid for pid in ferry.processes() if b"\0watch\0" in proc_cmdline(pid)]
        send_signal(watch, signal.SIGSTOP)
        hosts.power_off("host1")
        hosts.power_on("host1")
        hosts.network.hosts["host1"].shell(f"mkdir /run/lock; {FERRY} drain --here")
        send_signal(watch, signal.SIGCONT)
        log = ferry.home / "logs/watch.log"
        job.wait_for(lambda: events(job, "rejoined") or log.exists() and "has not rebooted" in log.read_text(), "an attempt")
        assert not events(job, "rejoined")
        (ferry.directory / "stop").touch()
        job.wait().ok()

    def test_rejoin_on_the_node_itself(self, ferry, hosts):
        trial = Trial(ferry, "-n 2 --host host[0-2] --spares 1 --rejoin manual", start=hosts.start)
        kill_agent(trial.job, "host2")
        elsewhere = ferry.command("rejoin", inside=hosts.network.inside("host3"))
        assert elsewhere.status == 2 and "a job cannot grow" in elsewhere.stderr
        ferry.execute(*hosts.ssh.split(), "host2", f"FERRY_HOME={ferry.home} {FERRY} rejoin",
                      inside=hosts.network.inside("head")).ok()
        trial.job.drain("host0")
        assert trial.placement() == ["host2", "host1"]
        trial.finish()


def test_a_drain_waits_for_a_new_standing_agent_to_join(ferry, standing):
    nodes = standing(2)
    job = ferry.start(*nodes.options(), "-n", 2, program("launch/ends"), "never").wait_running()
    job.drain("n1")
    nodes.stop(1)
    nodes.start(1)
    job.ferry("drain", "n1").ok()
    job.wait_for(lambda: job.node("n1")["pid"] == nodes.agents[1].pid, "the new agent to join")
    wait_for_state(job, "n1", "drained")
    (ferry.directory / "stop").touch()
    job.wait().ok()


def replace_machine(nodes, name):
    """The host `spare` takes the node's address and name. The old machine stands still."""
    nodes.pause(name)
    address = nodes.network.addresses[name]
    nodes.network.hosts[name].shell("ip link set eth0 down")
    nodes.network.give_address("spare", address)
    nodes.start_agent("spare")


def wake_old_machine(nodes, name):
    """It has another address now, and can still call every node."""
    nodes.network.hosts[name].shell("ip link set eth0 up")
    nodes.network.give_address(name, "10.200.7.1")
    nodes.resume(name)


def wait_until_replaced(ferry, job, name, old):
    def has_left():
        return any(f"[{old}] warning: job: another agent has replaced" in log.read_text() for log in ferry.home.glob("logs/*.log"))
    job.wait_for(has_left, f"the old agent of {name} to leave")


@needs_root
@pytest.mark.parametrize("name", ["host0", "host3"], ids=["root", "leaf"])
def test_an_old_agent_that_comes_back_is_not_taken_for_its_successor(ferry, cluster, name):
    nodes = cluster(4, logins=("head", "spare"))
    trial = Trial(ferry, "-n 3 --spares 1", start=nodes.start)
    job = trial.job
    if name == "host0":
        job.move([0], "host3")
    old = job.node(name)["pid"]
    replace_machine(nodes, name)
    job.wait_for(lambda: job.node(name)["pid"] == nodes.agents["spare"].pid, "the new agent to join")
    job.move([1], name)
    nodes.pause("spare")  # so that only the old agent speaks for the node
    wake_old_machine(nodes, name)
    wait_until_replaced(ferry, job, name, old)
    nodes.resume("spare")
    trial.wait_for_progress()
    job.wait_for(lambda: job.node(name)["state"] == "active", "the new agent to be in touch")
    assert (job.node(name)["pid"], job.node(name)["ranks"]) == (nodes.agents["spare"].pid, [1])
    trial.finish()


@needs_root
@pytest.mark.parametrize("role", ["witness", "destination"])
def test_a_party_of_a_vote_is_replaced_and_comes_back(ferry, cluster, role):
    """The source is about to consent. Only the first agent of each party has a vote."""
    holds = HoldPoints(ferry)
    nodes = cluster(4, logins=("head", "spare"), agent_env=holds.environment)
    trial = Trial(ferry, "-n 2 --spares 2", start=nodes.start, holds=holds)
    job = trial.job
    holds.arm("source.commit")
    move = trial.begin("move", 1, "--to", "host3")
    name = holds.wait("source.commit")[role]
    old = job.node(name)["pid"]
    replace_machine(nodes, name)
    job.wait_for(lambda: job.node(name)["pid"] == nodes.agents["spare"].pid, "the new agent to join")
    holds.release("source.commit")
    wake_old_machine(nodes, name)
    wait_until_replaced(ferry, job, name, old)
    (outcome,) = (each["outcome"] for each in move.wait().json()["moves"])
    assert (outcome, trial.placement()[1]) in [("committed", "host3"), ("aborted", "host1")]
    assert role == "witness" or outcome == "aborted"
    job.move([0], name)
    trial.finish()
