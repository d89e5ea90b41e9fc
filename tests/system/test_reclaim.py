"""Drains that no `ferry drain NODE` asks for: SIGTERM, a health command, and the node's owner."""

import os
import signal

import pytest

from harness import FERRY, Trial, is_alive, program

NEVER_ENDS = [program("launch/ends"), "never"]


def wait_to_hear(job, text):
    job.wait_for(lambda: text in job.stderr, repr(text))


@pytest.mark.parametrize("node", ["local0", "local1"])
def test_sigterm_drains_the_node_and_then_its_agent_exits(ferry, node):
    trial = Trial(ferry, "-n 4 --local 3 --spares 1")
    agent = trial.job.node(node)["pid"]
    os.kill(agent, signal.SIGTERM)
    trial.job.wait_for(lambda: not is_alive(agent), "the agent to exit")
    assert trial.job.node(node)["state"] == "drained" and node not in trial.placement()
    wait_to_hear(trial.job, f"{node} is being drained (SIGTERM to its agent)")
    trial.finish()


def test_sigterm_to_every_agent_ends_the_job_and_moves_nothing(ferry):
    job = ferry.start("--local", 4, "--spares", 2, "-n", 4, "--event-log", "log", *NEVER_ENDS)
    for agent in [node["pid"] for node in reversed(job.wait_running().status()["nodes"])]:
        os.kill(agent, signal.SIGTERM)
    assert job.wait().status == 128 + signal.SIGTERM
    assert "committed" not in (ferry.directory / "log").read_text()
    ferry.check_nothing_left()


def test_standing_agents_can_be_restarted_one_after_the_other(ferry, standing):
    nodes = standing(3)
    job = ferry.start(*nodes.options(), "-n", 2, *NEVER_ENDS).wait_running()
    for index in range(3):
        assert nodes.stop(index, signal.SIGTERM).status == 0
        nodes.start(index)
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_sigterm_to_every_standing_agent_ends_the_job_once_no_spare_has_come_back(ferry, standing):
    nodes = standing(2)
    job = ferry.start(*nodes.options(), "-n", 1, "--spares", 1, "--node-timeout", 5, *NEVER_ENDS).wait_running()
    nodes.stop(1, signal.SIGTERM)
    nodes.stop(0, signal.SIGTERM)
    assert job.wait().status == 128 + signal.SIGTERM


def test_after_sigterm_ranks_with_nowhere_to_go_run_on_until_there_is_room(ferry):
    trial = Trial(ferry, "-n 2 --local 2 --spares 1 --slots 2 --notice 1")
    trial.job.drain("local1")
    agent = trial.job.node("local0")["pid"]
    os.kill(agent, signal.SIGTERM)
    wait_to_hear(trial.job, "the drain of local0 failed: ranks 0-1 still run on local0")
    trial.wait_for_progress()
    trial.job.ferry("undrain", "local1").ok()
    trial.job.wait_for(lambda: not is_alive(agent), "the agent to exit")
    trial.finish()


def test_after_sigterm_ranks_go_to_a_full_node_if_no_other_is_open(ferry):
    trial = Trial(ferry, "-n 4 --local 3 --spares 1 --slots 2")
    trial.job.drain("local2")
    agent = trial.job.node("local1")["pid"]
    os.kill(agent, signal.SIGTERM)
    wait_to_hear(trial.job, "local1 is drained")
    assert trial.placement() == 4 * ["local0"]
    trial.job.wait_for(lambda: not is_alive(agent), "the agent to exit")
    trial.finish()


def test_a_failing_health_command_drains_its_node_and_is_quoted(ferry):
    script = ferry.directory / "health"
    script.write_text('#!/bin/sh\n! cat "notice-$FERRY_NODE" 2>/dev/null\n')
    script.chmod(0o755)
    trial = Trial(ferry, "-n 4 --local 3 --spares 1 --health-command ./health --health-period 0.1")
    (ferry.directory / "draft").write_text("disk sda is failing\n")
    (ferry.directory / "draft").rename(ferry.directory / "notice-local1")
    wait_to_hear(trial.job, "local1 is drained")
    assert "local1 is being drained (health command: disk sda is failing)" in trial.job.stderr
    assert trial.placement() == ["local0", "local0", "local2", "local2"]
    trial.finish()


def test_a_pipeline_in_a_health_command_ends_as_it_does_in_a_shell(ferry):
    command = '{ sh -c "kill -PIPE \\$$"; echo $? > "status-$FERRY_NODE"; } | true'
    job = ferry.start("--local", 1, "--health-command", command, *NEVER_ENDS)
    status = ferry.directory / "status-local0"
    assert job.wait_for(lambda: status.exists() and status.read_text(), "the command") == "141\n"
    job.wait_running().ferry("stop").ok()


def test_a_health_command_that_does_not_exist_drains_nothing(ferry):
    job = ferry.start("--local", 2, "-n", 2, "--health-command", "./helth", *NEVER_ENDS)
    wait_to_hear(job, "local1 is not drained: its health command cannot be run")
    assert [node["state"] for node in job.status()["nodes"]] == ["active", "active"]
    job.ferry("stop").ok()


def test_root_drains_every_job_on_its_host_and_a_stranger_cannot(ferry, cluster):
    nodes = cluster(3)
    host = nodes.network.hosts["host1"]
    trial = Trial(ferry, "-n 4 --spares 1", start=nodes.start)
    if ferry.unprivileged:
        stranger = host.shell(f"setpriv --reuid=1 {FERRY} drain --here 2>&1 || echo refused")
        assert "only root and an agent's own user" in stranger and "refused" in stranger
        assert "host1" in trial.placement()
    assert "host1 is drained" in host.shell(f"FERRY_HOME=/nowhere {FERRY} drain --here")
    nodes.power_off("host1")
    assert trial.placement() == ["host0", "host0", "host2", "host2"]
    head = nodes.command("drain", "--here")
    assert head.status == 1 and "no job runs" in head.stdout and "was started there" in head.stderr
    trial.finish()
    assert "no job runs" in nodes.command("drain", "--here").ok().stdout


def test_here_reaches_several_jobs_and_fails_if_one_cannot_leave(ferry, cluster):
    nodes = cluster(2)
    inside = nodes.network.inside("host0")
    jobs = [nodes.start("--job", "wide", "-n", 2, *NEVER_ENDS).wait_running()]
    jobs.append(ferry.start("--job", "lone", "--local", 1, *NEVER_ENDS, inside=inside))
    jobs[1].wait_for_output("ready")
    answer = nodes.command("drain", "--here", on="host0")
    assert answer.status == 1
    assert "job wide: host0 is drained" in answer.stdout and "job lone: local0: " in answer.stderr
    (ferry.directory / "stop").touch()
    for job in jobs:
        job.wait().ok()
