"""Another user of a node attacks the sockets and ports of a job, and of root's `drain --here`."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, Trial, program, wait_until
from harness.processes import Running

INTRUDER = 65533
AS_INTRUDER = ["setpriv", f"--reuid={INTRUDER}", f"--regid={INTRUDER}", "--clear-groups"]
NEVER_ENDS = [program("launch/ends"), "never"]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")


@pytest.fixture
def start(ferry, tmp_path):
    """Starts a command as root, and kills all that is left of it after the test."""
    started = []

    def start_one(*command):
        started.append(Running(command, tmp_path / str(len(started)), cwd="/"))
        return started[-1]

    yield start_one
    for running in started:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(running.pid, signal.SIGKILL)
        running.wait()


@pytest.fixture
def attack(start):
    def start_attack(*words, inside=()):
        script = (SOURCE / "tests/system/harness/intruder.py").read_text()
        intruder = start(*inside, *AS_INTRUDER, sys.executable, "-I", "-c", script, *words)
        intruder.wait_for_output("ready")
        return intruder
    return start_attack


@contextlib.contextmanager
def stopped(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "it to stop")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def near_misses(agent):
    """The agent's token, which only root and its user can read, with one wrong letter or cut off."""
    links = subprocess.run(["ls", "-l", f"/proc/{agent}/fd"], capture_output=True, text=True).stdout
    return [miss for token in re.findall(r"memfd:ferry-agent-\w+ (\w+)", links)
            for miss in (token[:-1], *(f"{token[:at]}?{token[at + 1:]}" for at in range(0, 32, 4)))]


def test_a_descriptor_that_is_slow_to_close_does_not_stop_the_job(ferry, attack):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    agent = trial.job.node("local1")["pid"]
    sockets = subprocess.check_output(["ss", "-Hxlp"], text=True)
    [name] = re.findall(rf"@(\S+) .*pid={agent},", sockets)
    look = subprocess.run([*AS_INTRUDER, "ls", f"/proc/{agent}/fd"], capture_output=True, text=True)
    assert "Permission denied" in look.stderr
    with stopped(agent):  # so that the intruder is not the last to close
        attack("linger", name, "x", *near_misses(agent))
    trial.job.drain("local1")
    trial.finish()
    ferry.wait_all_gone()


def test_a_false_agent_can_neither_hold_root_nor_write_to_its_terminal(cluster, start, attack):
    inside = cluster(1).network.inside("host0")
    intruder = attack("hostile_agent", inside=inside)
    command = start(*inside, FERRY, "drain", "--here")
    intruder.wait_for_output("asked")
    with stopped(command.pid):
        intruder.process.send_signal(signal.SIGUSR1)
        intruder.wait_for_output("answered")
    answer = command.wait()
    assert answer.status == 1 and f"user {INTRUDER}, job \\x1b[2Jjob" in answer.stderr
    assert re.fullmatch(r"[ -~]*\n", answer.stdout + answer.stderr)


def test_a_user_who_poses_as_an_agent_is_named_and_not_waited_for(cluster, start, attack):
    inside = cluster(1).network.inside("host0")
    intruder = attack("mute_agent", inside=inside)
    answer = start(*inside, FERRY, "drain", "--here", "--no-wait").wait()
    assert f"process {intruder.pid} of user {INTRUDER} listens as an agent: timed out" in answer.stderr
    third_user = start(*inside, "setpriv", "--reuid=1", FERRY, "drain", "--here").wait()
    assert answer.status == third_user.status == 1 and "cannot reach 1 of" in third_user.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="false-agent-fails-drain: it looks like a stopped agent")
def test_a_false_agent_does_not_fail_roots_drain(cluster, start, attack):
    inside = cluster(1).network.inside("host0")
    attack("mute_agent", inside=inside)
    assert start(*inside, FERRY, "drain", "--here", "--no-wait").wait().status == 0


def test_false_agents_do_not_use_up_roots_descriptors(ferry, cluster, start, attack):
    nodes = cluster(2)
    inside = nodes.network.inside("host0")
    nodes.kill("host0")
    attack("crowd", 150, 1100, inside=inside)
    nodes.start_agent("host0")  # last, so that it is found last
    job = nodes.start("-n", 1, "--spares", 1, *NEVER_ENDS).wait_running()
    answer = start(*inside, "prlimit", "--nofile=140", FERRY, "drain", "--here").wait()
    assert "host0 is drained" in answer.stdout and job.rank(0)["node"] == "host1"
    assert answer.status == 1 and f"user {INTRUDER} has 86 more agents" in answer.stderr
    job.ferry("stop").ok()


def test_root_finds_an_agent_that_the_list_of_sockets_skips(ferry, cluster, start):
    """A user who opens and closes sockets makes the kernel skip one now and then; here, always."""
    nodes = cluster(2)
    job = nodes.start("-n", 1, "--spares", 1, *NEVER_ENDS).wait_running()
    script = f"mount -t tmpfs empty /proc/$$/net && exec {FERRY} drain --here"
    start(*nodes.network.inside("host0"), "unshare", "--mount", "sh", "-c", script).wait().ok()
    assert job.rank(0)["node"] == "host1"
    job.ferry("stop").ok()


def test_root_does_not_pass_over_an_agent_outside_its_pid_namespace(ferry, cluster, start):
    nodes = cluster(2)
    job = nodes.start("-n", 1, "--spares", 1, *NEVER_ENDS).wait_running()
    answer = start(*nodes.network.inside("host0"), "unshare", "--pid", "--fork", "--mount-proc",
                   FERRY, "drain", "--here").wait()
    assert answer.status == 1 and "cannot reach 1 of the agents" in answer.stderr
    job.ferry("stop").ok()


@pytest.mark.parametrize("named", [False, True], ids=["nameless", "named"])
def test_a_relay_on_a_free_port_does_not_bring_another_agent_into_a_job(ferry, standing, attack, named):
    nodes = standing(1, named=named)
    other = standing(2, key=nodes.key, named=named)
    nodes.stop(0)
    attack("relay", nodes.ports[0], other.ports[1])
    refused = ferry.run(*nodes.options(), "touch", "ran")
    assert refused.status == 125 and "cannot use node n0" in refused.stderr
    assert ("the agent of node n1" if named else f"127.0.0.1:{other.ports[1]}") in refused.stderr
    other.check_idle()


@pytest.mark.parametrize("target", ["idle_agent", "node_of_the_job"])
def test_a_relay_does_not_stand_in_for_a_node_that_went_down(ferry, standing, attack, target):
    nodes = standing(4)
    idle = standing(1, key=nodes.key)
    job = ferry.start(*nodes.options(), "-n", 2, "--spares", 2, *NEVER_ENDS).wait_running()
    nodes.stop(3)
    relay = attack("relay", nodes.ports[3], idle.ports[0] if target == "idle_agent" else nodes.ports[1])
    job.wait_for(lambda: "hung up" in relay.stdout or job.node("n3")["pid"] == idle.agents[0].pid,
                 "the job to invite n3 back")
    assert job.ferry("move", 0, "--to", "n3").status == 1
    job.ferry("drain", "n3")
    assert [rank["node"] for rank in job.status()["ranks"]] == ["n0", "n1"]
    assert job.node("n1")["state"] == "active"
    job.ferry("stop").ok()
