"""What an administrator sees: all users' jobs, a drain's progress and forecast, and the dashboard."""

import json
import os
import re

import pytest

from harness import BUILD, FERRY, program
from harness.ferry import NOBODY, Ferry
from test_slurm import Batch, slurm  # noqa: F401

ENDS = program("launch/ends")
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="acting as several users needs root")


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    job.wait().ok()


def metric(job, name):
    return float(re.search(rf"^{name}{{.*}} (.*)", job.ferry("metrics").ok().stdout, re.MULTILINE)[1])


def test_a_drain_that_nobody_watches_shows_its_progress(ferry):
    job = ferry.start("--local", 2, "--spares", 1, ENDS, "never").wait_running()
    job.ferry("drain", "local0", "--no-wait", "--method", "stop-and-copy", "--bandwidth", "20kB/s").ok()
    job.wait_for(lambda: any(drain["seconds_left"] for drain in job.status()["drains"]), "a rate")
    first, = job.status()["drains"]
    assert first["node"] == "local0" and 0 < first["sent_bytes"] < first["total_bytes"]
    job.wait_for(lambda: metric(job, "ferry_drain_sent_bytes") > first["sent_bytes"], "more bytes")
    job.wait_for(lambda: re.search(r"moving from local0: .* of .* sent at .*/s, about \d+ s left",
                                   job.ferry("status").ok().stdout), "the line of the status")
    assert "time to drain" not in job.ferry("status").ok().stdout
    job.ferry("cancel").ok()
    job.wait_for(lambda: job.status()["drains"] == [], "the progress to go")
    assert metric(job, "ferry_drain_remaining_seconds") == 0
    finish(ferry, job)


def test_a_dry_run_forecasts_time_and_stall(ferry):
    job = ferry.start("--local", 2, "--spares", 1, ENDS, "never").wait_running()
    forecast, = job.drain("local0", "--dry-run", "--bandwidth", "100kB/s")["forecasts"]
    assert forecast["node"] == "local0" and forecast["seconds"] == pytest.approx(forecast["bytes"] / 100e3)
    assert 0 < forecast["stall_seconds"] <= forecast["seconds"]
    assert "stall the job for up to about" in job.ferry("drain", "local0", "--dry-run").ok().stdout
    sent = job.drain("local0", "--method", "stop-and-copy")["moves"][0]["bytes"]
    assert forecast["bytes"] / 3 < sent < 3 * forecast["bytes"]
    finish(ferry, job)


def test_the_dashboard_shows_every_metric_and_no_other(ferry):
    job = ferry.start("--local", 1, ENDS, "never").wait_running()
    page = job.ferry("metrics").ok().stdout
    finish(ferry, job)
    labels = {name: set(re.findall(r'(\w+)="', text)) for name, text in re.findall(r"^(\w+){(.*)}", page, re.MULTILINE)}
    shown = set()
    for panel in json.loads((BUILD / "share/ferry/ferry-dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            name, = re.findall(r"(\w+){", target["expr"])
            used = re.findall(r"by \((\w+)\)", target["expr"]) + re.findall(r"{{(\w+)}}", target["legendFormat"])
            assert {"ferry_job", *used} <= labels[name]
            shown.add(name.removesuffix("_bucket"))
    assert shown == set(re.findall(r"^# TYPE (\w+)", page, re.MULTILINE))


@as_root
@pytest.mark.privileged
def test_root_sees_every_users_jobs_and_a_user_only_their_own(ferry):
    squeue = ferry.directory / "squeue"  # without a configuration, the real one would ask the name servers
    squeue.write_text("#!/bin/sh\necho 'squeue: fatal: Could not establish a configuration source'; exit 1\n")
    squeue.chmod(0o755)
    ferry.environment["PATH"] = f"{ferry.directory}:{ferry.environment['PATH']}"
    with Ferry() as one, Ferry(user=NOBODY - 1) as other:
        ocean = one.start("--job", "ocean", "--local", 2, "--spares", 1, ENDS, "never").wait_running()
        ice = other.start("--job", "ice\033[2J", "--local", 2, "--slots", 1, ENDS, "never").wait_running()
        jobs = {job["uid"]: job for job in ferry.command("status", "--all", "--json").ok().json()["jobs"]}
        assert {uid: [node["drainable"] for node in job["nodes"]] for uid, job in jobs.items()} == {
            NOBODY: [True, True], NOBODY - 1: [False, False]}
        text = ferry.command("status", "--all").ok().stdout
        assert "local[0-1]: active, cannot be drained: the job's other nodes have no room" in text
        assert "nobody  ocean" in text and "\033" not in text
        assert [job["job"] for job in one.command("status", "--all", "--json").ok().json()["jobs"]] == ["ocean"]
        finish(one, ocean)
        finish(other, ice)


@as_root
@pytest.mark.privileged
def test_the_list_has_slurms_ids(slurm):  # noqa: F811
    batch = Batch(slurm, "--nodes=3", "--wrap", f"ferry run -n 2 --spares 1 {ENDS} never")
    batch.wait_for_state("n2", "spare")
    job, = slurm.command(FERRY, "status", "--all", "--json").ok().json()["jobs"]
    assert (job["slurm_ids"], [node["name"] for node in job["nodes"]]) == ([1], ["n0", "n1", "n2"])
    blind = slurm.command("unshare", "--pid", "--fork", "--mount-proc", "env", "FERRY_HOME=/nonexistent",
                          FERRY, "status", "--all").ok().stdout
    assert "Slurm job 1  unknown" in blind and "n[0-2]: unknown" in blind
    batch.finish()
