"""Root manages a host across users, by the commands with --here."""

import json

import pytest
from harness import FERRY, Trial, program

NEVER_ENDS = [program("launch/ends"), "never"]


def as_root(nodes, name, words):
    """Without any user's FERRY_HOME. The last line is the exit status."""
    return nodes.network.hosts[name].shell(f"FERRY_HOME=/nowhere {FERRY} {words} --here 2>&1 && echo 0 || echo $?")


def host_status(nodes, name):
    return json.loads(as_root(nodes, name, "status --json").splitlines()[0])


def wait_for_state(job, name, state):
    job.wait_for(lambda: job.node(name)["state"] == state, f"{name} to be {state}")


def test_root_looks_tries_drains_and_undrains(ferry, cluster):
    nodes = cluster(3)
    trial = Trial(ferry, "-n 4 --spares 1 --job sea", start=nodes.start)
    assert as_root(nodes, "host1", "status").endswith("job sea: host1 is active, with 2 ranks\n0\n")
    assert as_root(nodes, "host1", "drain --dry-run").endswith("host1 can be drained\n0\n")
    status = host_status(nodes, "host1")
    assert status["takes_new_jobs"]
    assert [(job["job"], job["state"], job["rank_count"]) for job in status["jobs"]] == [("sea", "active", 2)]
    assert trial.job.node("host1")["state"] == "active"

    assert as_root(nodes, "host1", "drain").endswith("host1 is drained\n0\n")
    status = host_status(nodes, "host1")
    assert not status["takes_new_jobs"] and status["jobs"][0]["state"] == "drained"

    assert as_root(nodes, "host1", "undrain").endswith("host1 may take ranks\n0\n")
    wait_for_state(trial.job, "host1", "spare")
    trial.job.drain("host2")
    assert trial.placement() == ["host0", "host0", "host1", "host1"]
    trial.finish()


def test_roots_dry_run_fails_where_a_drain_would(ferry, cluster):
    nodes = cluster(1)
    trial = Trial(ferry, "-n 2", start=nodes.start)
    answer = as_root(nodes, "host0", "drain --dry-run")
    assert answer.endswith("\n1\n") and "can be drained" not in answer
    assert trial.job.node("host0")["state"] == "active"
    trial.finish()


def test_root_cancels_a_drain(ferry, cluster):
    nodes = cluster(2)
    trial = Trial(ferry, "-n 2 --spares 1", start=nodes.start)
    assert "is being drained" in as_root(nodes, "host0", "drain --no-wait --bandwidth 10KB/s")
    wait_for_state(trial.job, "host0", "draining")
    answer = as_root(nodes, "host0", "cancel")
    assert "sends no more ranks away" in answer and "ferry undrain --here" in answer
    wait_for_state(trial.job, "host0", "active")
    assert trial.placement() == ["host0", "host0"]
    trial.finish()


def test_a_host_that_root_has_drained_takes_no_new_job_until_root_undrains_it(ferry, cluster):
    nodes = cluster(2)
    assert as_root(nodes, "host1", "drain") == "no job runs on this host\n0\n"
    refused = nodes.start("-n", 2, "true").wait()
    assert refused.status == 125 and "cannot use node host1: root has drained this host" in refused.stderr
    stand_in = ferry.start("--local", 1, "-n", 1, "true", inside=nodes.network.inside("host1")).wait()
    assert stand_in.status == 125 and "root has drained this host" in stand_in.stderr
    ferry.start("--local", 1, "-n", 1, "true", inside=nodes.network.inside("host0")).wait().ok()
    if ferry.unprivileged:
        assert nodes.command("undrain", "--here", on="host1").status == 1
    assert not host_status(nodes, "host1")["takes_new_jobs"]
    assert as_root(nodes, "host1", "undrain").endswith("\n0\n")
    job = nodes.start("-n", 2, *NEVER_ENDS).wait_running()
    assert job.node("host1")["state"] == "active"
    job.ferry("stop").ok()


def test_a_stranger_sees_and_changes_nothing(ferry, cluster):
    nodes = cluster(2)
    trial = Trial(ferry, "-n 2 --spares 1 --job secret", start=nodes.start)
    trial.job.drain("host1")
    for command in "status", "undrain", "cancel", "drain --dry-run":
        answer = nodes.network.hosts["host1"].shell(f"setpriv --reuid=1 {FERRY} {command} --here 2>&1 || echo refused")
        assert "only root and an agent's own user" in answer and "refused" in answer and "secret" not in answer
    assert trial.job.node("host1")["state"] == "drained"
    trial.finish()


@pytest.mark.parametrize("words", ["undrain", "undrain --here n1", "cancel --here --job a", "status --here --watch"])
def test_here_takes_no_words_for_one_job(ferry, words):
    answer = ferry.command(*words.split())
    assert answer.status == 2 and "--here" in answer.stderr
