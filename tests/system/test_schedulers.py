"""Where a job's nodes come from under each scheduler, and what differs among Slurm's sites.

The other schedulers, and Slurm's step manager, are played by their variables, files and output.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import FERRY, Ferry
from harness.admin import start_under_salloc
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter
from harness.slurm import Slurm
from harness.slurm_sites import SlurmWithGpus, wait_for_message
from harness.sshd import SshHosts
from test_launch_errors import check_error

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

WHERE = "sh", "-c", "echo $FERRY_RANK $(hostname)"
FLUX_RESOURCES = """{"version": 1, "execution": {"nodelist": ["host[0-1]"], "R_lite": [
    {"rank": "7", "children": {"core": "3"}}, {"rank": "4", "children": {"core": "0-1"}}]}}"""


def put_on_path(ferry: Ferry, name: str, script: str) -> None:
    directory: Path = ferry.make_directory(ferry.root / f"bin-{name}")
    (directory / name).write_text(f"#!/bin/sh\n{script}\n")
    (directory / name).chmod(0o755)
    ferry.environment["PATH"] = f"{directory}:{ferry.environment['PATH']}"


@needs_root
@pytest.mark.privileged
@pytest.mark.parametrize(
    "variables",
    [
        {"PBS_JOBID": "1.head", "PBS_NODEFILE": "slots"},
        {"LSB_JOBID": "1", "LSB_DJOB_HOSTFILE": "slots"},
        {"LSB_JOBID": "1", "LSB_MCPU_HOSTS": "host0 2 host1 1 "},
        {"SGE_ROOT": "/", "NHOSTS": "2", "PE_HOSTFILE": "queues"},
        {"PE_HOSTFILE": "saved", "SGE_ROOT": "/"},
        {"FLUX_URI": "local:///none"},
        {"FLUX_URI": "local:///none", "FLUX_JOB_ID": "f2"},
    ],
    ids=lambda variables: list(variables)[-1],
)
def test_the_ranks_run_where_the_scheduler_says(ferry: Ferry, variables: dict[str, str]) -> None:
    hosts = ferry.own(SshHosts(ferry, 2))
    (ferry.directory / "saved").write_bytes(b"\xef\xbb\xbfhost0 2 q\rhost1 1 q\r\n\r\n")
    (ferry.directory / "slots").write_text("host0\nhost0\nhost1\n")
    (ferry.directory / "queues").write_text(
        "host0 1 a.q@host0 UNDEFINED\nhost0 1 b.q@host0 <NULL>\nhost1 1 a.q@host1 0,0\n"
    )
    put_on_path(ferry, "flux", f"echo '{FLUX_RESOURCES}'")
    run = ferry.run("--ssh", hosts.ssh, *WHERE, env=variables, inside=hosts.network.inside("head"))
    assert run.ok().lines() == ["0 host0", "1 host0", "2 host1"]


@pytest.mark.parametrize(
    ("variables", "words"),
    [
        ({"PBS_JOBID": "1.head"}, "PBS job: PBS_NODEFILE is not set"),
        ({"LSB_JOBID": "1"}, "LSF job: neither"),
        ({"LSB_MCPU_HOSTS": "localhost"}, "LSF job: expected a number of slots after localhost"),
        ({"SGE_ROOT": "/", "NHOSTS": "2"}, "Grid Engine job: it has 2 hosts"),
        ({"PE_HOSTFILE": "absent"}, "No such file"),
        ({"PE_HOSTFILE": "/dev/null"}, "names no host"),
        ({"FLUX_URI": "local:///none"}, "Flux job: FLUX_URI leads to no instance"),
        ({"FLUX_URI": "local:///none", "FLUX_JOB_ID": "f2"}, "Flux job: no broker"),
    ],
)
def test_a_job_whose_nodes_are_unknown_is_refused(ferry: Ferry, variables: dict[str, str], words: str) -> None:
    put_on_path(ferry, "flux", "echo no broker >&2; exit 1")
    check_error(ferry.run("-n", 2, "echo", "ran", env=variables), 2, words, "--hostfile")
    assert ferry.run("--local", 1, "-n", 2, "echo", "ran", env=variables).ok().lines() == ["ran", "ran"]


def test_a_serial_job_of_grid_engine_runs_on_its_host(ferry: Ferry) -> None:
    assert ferry.run("echo", "ran", env={"SGE_ROOT": "/", "NHOSTS": "1"}).ok().lines() == ["ran"]


@needs_root
@pytest.mark.privileged
def test_a_job_with_tasks_per_gpu_starts(ferry: Ferry) -> None:
    slurm = ferry.own(SlurmWithGpus(ferry, 2, "CPUs=2 Gres=gpu:1"))
    script = f"{FERRY} run sh -c 'echo $(hostname) $CUDA_VISIBLE_DEVICES'"
    batch = slurm.submit("--nodes=2", "--ntasks=4", "--gres=gpu:1", "--ntasks-per-gpu=2", "--wrap", script)
    assert batch.wait().status == 0, (ferry.directory / "err").read_text()
    assert sorted((ferry.directory / "out").read_text().splitlines()) == 2 * ["host0 0"] + 2 * ["host1 0"]


@needs_root
@pytest.mark.privileged
def test_a_reserved_node_is_requested_again(ferry: Ferry) -> None:
    slurm = ferry.own(Slurm(ferry, 2))
    terms = "ReservationName=ours", "StartTime=now", "Duration=infinite", "Users=root", "Nodes=ALL"
    slurm.command("scontrol", "create", *terms).ok()
    ferry.environment.update(SALLOC_RESERVATION="ours", SALLOC_TIMELIMIT="60")
    job = start_under_salloc(slurm, 2, "-n", 2, "--spares", 1, "--hand-back", "--rejoin", "auto", CHATTER)
    slurm.set_state("n1", "DRAIN")
    job.wait_for(lambda: slurm.state_of("n1") == "drained", "Slurm to have n1 back")
    slurm.set_state("n1", "RESUME")
    job.wait_for(lambda: job.status()["nodes"][1]["state"] == "spare", "n1 to be back")
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


@needs_root
@pytest.mark.privileged
def test_a_job_that_shares_its_nodes_borrows_a_part_of_one(ferry: Ferry) -> None:
    """From 26.05 on, Slurm shows OverSubscribe=NO for such a job too. It used to mean --exclusive."""
    slurm = ferry.own(Slurm(ferry, 3, hardware="CPUs=2 RealMemory=2000", settings="DefMemPerCPU=500"))
    other = slurm.command("sbatch", "--parsable", "-wn2", "-n1", "-o/dev/null", "--wrap", "sleep infinity").ok()
    job = start_under_salloc(slurm, 2, "--hand-back", "--rejoin", "auto", CHATTER,
                             options=("--nodelist=n[0-1]", "--ntasks-per-node=1"))
    slurm.set_state("n1", "DRAIN")
    job.wait_for(lambda: slurm.state_of("n1") == "drained", "Slurm to have n1 back")
    beside = slurm.command("squeue", "-hwn2", "-t", "running", "-o", "%A").stdout.split()
    assert len(beside) == 2 and other.stdout.strip() in beside
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


@needs_root
@pytest.mark.privileged
def test_slurms_resume_opens_no_node_that_was_drained_before_its_hand_back(ferry: Ferry) -> None:
    slurm = ferry.own(Slurm(ferry, 3))
    job = start_under_salloc(slurm, 3, "-n", 2, "--spares", 1, "--hand-back", "--rejoin", "auto", CHATTER)
    slurm.command(FERRY, "drain", "n1", "--stay-on").ok()
    slurm.set_state("n1", "DRAIN")
    job.wait_for(lambda: slurm.state_of("n1") == "drained", "Slurm to have n1 back")
    slurm.set_state("n1", "RESUME")
    wait_for_message(job, "asked Slurm for n1 again")
    job.wait_for(lambda: "n1 has rejoined" in slurm.command(FERRY, "history").ok().stdout, "n1 to be back")
    assert job.status()["nodes"][1]["state"] in ("draining", "drained")
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def play_step_manager(ferry: Ferry, is_silent: bool = False) -> None:
    """squeue lists no step then, and scontrol only if that node answers."""
    silence = 'case "$*" in *"show step"*) exit 0;; esac; ' if is_silent else ""
    put_on_path(ferry, "scontrol", f'{silence}{shutil.which("scontrol")} "$@" | sed "/BatchHost=/a StepMgrEnabled=Yes"')
    put_on_path(ferry, "squeue", f'case "$*" in *--steps*) exit 0;; esac; exec {shutil.which("squeue")} "$@"')


@needs_root
@pytest.mark.privileged
def test_the_node_that_manages_the_steps_must_stay_on(ferry: Ferry) -> None:
    slurm = ferry.own(Slurm(ferry, 2))
    play_step_manager(ferry)
    job = start_under_salloc(slurm, 2, "-n", 2, "--spares", 1, CHATTER)
    wait_for_message(job, "n0 must stay on, even when drained: Slurm manages the job's steps there")
    drain = slurm.command(FERRY, "drain", "n0")
    assert "must stay on" in drain.stdout + drain.stderr and "may lose power" not in drain.stdout
    assert "manages the job's steps" in drain.stdout + drain.stderr
    assert "any node may lose power" not in job.stderr
    slurm.command("scancel", "--signal=KILL", "1.0").ok()
    assert job.wait().status != 0


@needs_root
@pytest.mark.privileged
def test_no_node_is_handed_back_while_the_step_manager_is_silent(ferry: Ferry) -> None:
    slurm = ferry.own(Slurm(ferry, 2))
    play_step_manager(ferry, is_silent=True)
    job = start_under_salloc(slurm, 2, "-n", 2, "--spares", 1, "--hand-back", CHATTER)
    slurm.set_state("n1", "DRAIN")
    wait_for_message(job, "n1 is empty, but cannot be handed back yet: the node that manages")
    assert slurm.state_of("n1") == "draining"
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


@needs_root
@pytest.mark.privileged
def test_a_node_is_handed_back_under_the_step_manager(ferry: Ferry) -> None:
    """Slurm has one from 24.05. `make newer-slurm` runs this with the true one."""
    is_true = int(subprocess.check_output(["slurmd", "-V"], text=True).split()[1][:2]) >= 24
    settings = "PrologFlags=Contain\nSlurmctldParameters=enable_stepmgr" if is_true else ""
    slurm = ferry.own(Slurm(ferry, 3, settings=settings))
    if not is_true:
        play_step_manager(ferry)
    job = start_under_salloc(slurm, 3, "-n", 2, "--host", "n0:1,n1:1,n2:1", "--spares", 1, "--hand-back", CHATTER)
    slurm.set_state("n1", "DRAIN")
    job.wait_for(lambda: slurm.state_of("n1") == "drained", "Slurm to have n1 back")
    assert "Slurm manages the job's steps there" in job.stderr
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


@needs_root
@pytest.mark.privileged
@pytest.mark.parametrize("inherited", [["SLURM_MEM_PER_CPU=1", "SLURM_MEM_PER_NODE=1"], ["SLURM_MEM_PER_NODE=9000000"]],
                         ids=["two", "too-much"])
def test_memory_variables_of_the_submitting_job_stop_no_launch(ferry: Ferry, inherited: list[str]) -> None:
    slurm = ferry.own(Slurm(ferry, 2, hardware="CPUs=2 RealMemory=4000", settings="SelectTypeParameters=CR_CPU_Memory"))
    run = slurm.command("salloc", "--nodes=2", "--mem=3000", "env", *inherited, FERRY, "run", "-n", 2, "echo", "ran")
    assert run.ok().lines() == ["ran", "ran"]


@needs_root
@pytest.mark.privileged
def test_a_failed_query_is_not_an_empty_allocation(ferry: Ferry) -> None:
    slurm = ferry.own(Slurm(ferry, 3))
    job = start_under_salloc(slurm, 3, "-n", 2, "--host", "n0:2,n1:2", "--spares", 1, CHATTER)
    job.drain("n1")
    squeue = shutil.which("squeue")
    put_on_path(ferry, "squeue", f'case "$*" in *--jobs=*) echo timed out; exit 1;; esac; exec {squeue} "$@"')
    refused = slurm.command(FERRY, "replace", "n1", "n2")
    assert refused.status == 1 and "timed out" in refused.stderr
    assert slurm.command("squeue", "-ho", "%A").ok().lines() == ["1"]
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)
