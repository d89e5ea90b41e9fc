"""A job leaves no contact file, and one that a loss of power has left is in nobody's way."""

import os
import subprocess

import pytest

from harness import program, wait_until

ENDS = program("launch/ends")
# Longer than the 10 s after which an agent restores a missing file.
NODE_TIMEOUT = 12


def has_sockets_of_a_job(nodes, host):
    """A standing agent keeps one socket between jobs."""
    return "ferry" in nodes.network.hosts[host].shell("ss -Hax").replace("@ferry-standing-", "")


def test_a_spare_that_is_cut_off_as_the_job_ends_leaves_no_file(ferry, cluster):
    nodes = cluster(2)
    job = nodes.start("-n", 1, "--spares", 1, "--node-timeout", NODE_TIMEOUT, ENDS, "never")
    job.wait_running().wait_for(lambda: job.node("host1")["state"] == "spare", "the spare")

    def serves_the_job():
        return has_sockets_of_a_job(nodes, "host1")

    assert serves_the_job()
    nodes.network.isolate("host1")
    (ferry.directory / "stop").touch()
    job.wait().ok()
    wait_until(lambda: not serves_the_job(), "the spare to give the job up")
    assert not list(ferry.home.glob("jobs/*"))


def test_the_file_of_a_job_that_is_out_of_reach_does_not_hide_a_running_one(ferry, cluster):
    nodes = cluster(1)
    lost = nodes.start("--job", "model", "-n", 1, ENDS, "never").wait_running()
    lost.process.kill()
    nodes.power_off("host0")
    (stale,) = ferry.home.glob("jobs/*.json")
    job = ferry.start("--job", "model", "--local", 1, ENDS, "never", inside=nodes.network.inside("head"))
    job.wait_for_output("ready")
    status = nodes.command("status", "--json").ok()
    assert status.json()["nodes"][0]["name"] == "local0" and f"remove {stale}" in status.stderr
    (ferry.directory / "stop").touch()
    job.wait().ok()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_an_agent_serves_its_job_while_the_directory_of_contact_files_hangs(ferry, cluster):
    nodes = cluster(2)
    jobs = ferry.make_directory(ferry.home / "jobs")
    with open("/dev/fuse", "r+b", buffering=0) as server:  # which never answers
        options = f"fd={server.fileno()},rootmode=40000,user_id=0,group_id=0,allow_other"
        subprocess.run([*nodes.network.hosts["host1"].inside, "mount", "-i", "-t", "fuse", "-o", options,
                        "silent", jobs], pass_fds=[server.fileno()], check=True)
        job = nodes.start("-n", 1, "--spares", 1, ENDS, "never").wait_running()
        job.move([0], "host1")
        (ferry.directory / "stop").touch()
        job.wait().ok()
        wait_until(lambda: not has_sockets_of_a_job(nodes, "host1"), "host1 to be idle")
