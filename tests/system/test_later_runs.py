"""A script's later runs stay off a node that was drained, and find their files."""

import os

import pytest

from harness import Cluster, program, wait_until
from harness.sshd import SshHosts
from test_slurm import Batch, slurm  # noqa: F401

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="hosts of their own need root"), pytest.mark.privileged]

ENDS = program("launch/ends")


def segment(disk):
    """Each run reads its rank's restart file, and writes the next when it is told to stop."""
    return ["sh", "-c", f"echo $FERRY_RANK on $(hostname) reads $(cat {disk}/restart 2>/dev/null); "
                        f"{ENDS} never >/dev/null; echo x$FERRY_RANK >>{disk}/restart"]


@pytest.fixture(params=["ssh", "standing"])
def hosts(ferry, request):
    disk = ferry.make_directory(ferry.root / "disk")
    site = ferry.own(SshHosts(ferry, 4) if request.param == "ssh" else Cluster(ferry, 4))
    for name in site.names:
        site.network.make_private(name, disk)
    site.disk = disk
    site.line = ["--spares", 2, "-n", 2, *(["--host", "host[0-3]", "--rejoin", "manual"] * (request.param == "ssh"))]
    return site


def run_segment(ferry, hosts, command, drain=None, switch_off=True):
    (ferry.directory / "stop").unlink(missing_ok=True)
    job = hosts.start(*hosts.line, *command).wait_running()
    if drain:
        job.drain(*drain)
        if switch_off:
            hosts.power_off(drain[0])
    (ferry.directory / "stop").touch()
    return [line for line in job.wait().ok().lines() if " on " in line]


def test_three_runs_outlast_two_nodes_that_are_switched_off(ferry, hosts):
    command = ["--local-dir", hosts.disk, *segment(hosts.disk)]
    run_segment(ferry, hosts, command, ("host1", "--to", "host3"))
    assert run_segment(ferry, hosts, command, ("host3",)) == ["0 on host0 reads x0", "1 on host3 reads x1"]
    assert run_segment(ferry, hosts, command) == ["0 on host0 reads x0 x0", "1 on host2 reads x1 x1"]


def test_a_drained_node_without_files_gets_no_ranks_though_it_is_on(ferry, hosts):
    command = ["sh", "-c", f"echo $FERRY_RANK on $(hostname); exec {ENDS} never"]
    run_segment(ferry, hosts, command, ("host1", "--to", "host2"), switch_off=False)
    assert run_segment(ferry, hosts, command) == ["0 on host0", "1 on host2"]
    as_spare = run_segment(ferry, hosts, command, ("host2", "--to", "host1"), switch_off=False)
    assert as_spare == ["0 on host0", "1 on host2"]


def test_a_drained_node_that_has_got_its_files_back_keeps_its_ranks(ferry, hosts):
    command = ["--local-dir", hosts.disk, *segment(hosts.disk)]
    run_segment(ferry, hosts, command, ("host1",), switch_off=False)
    assert run_segment(ferry, hosts, command) == ["0 on host0 reads x0", "1 on host1 reads x1"]


def submit(slurm, script):  # noqa: F811
    (slurm.ferry.directory / "script").write_text(f"#!/bin/bash -e\n{script}\n")
    batch = Batch(slurm, "--no-kill", "--nodes=3", "--ntasks-per-node=2", "script")
    batch.wait_for_state("n2", "spare")
    return batch


@pytest.mark.parametrize("temporary", ["shared", "own"])
def test_the_next_run_avoids_a_node_that_slurm_drains(slurm, temporary):  # noqa: F811
    line = "ferry run --assume-no-kill --spares 1"
    if temporary == "own":
        disk = slurm.ferry.make_directory(slurm.ferry.root / "disk")
        for host in slurm.hosts.values():
            slurm.network.make_private(host, disk)
        line = f"TMPDIR={disk} {line}"
    batch = submit(slurm, f"{line} {ENDS} never >/dev/null\n{line} sh -c 'echo $FERRY_RANK $(hostname)'")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for_state("n1", "drained")
    batch.finish()
    assert sorted(batch.read("out").splitlines()) == ["0 host0", "1 host0", "2 host2", "3 host2"]


def test_the_script_goes_on_without_a_node_that_slurm_does_not_know_to_be_off(slurm):  # noqa: F811
    disk = slurm.ferry.make_directory(slurm.ferry.root / "disk")
    for host in slurm.hosts.values():
        slurm.network.make_private(host, disk)
    line = f"ferry run --assume-no-kill --spares 1 -n 2 --local-dir {disk} sh -c '{segment(disk)[2]}'"
    batch = submit(slurm, f"{line} >/dev/null\n{line}\n"
                          f"ferry srun -N $SLURM_NNODES --ntasks-per-node=1 cat {disk}/restart >all")
    slurm.command("ferry", "drain", "n1").ok()
    slurm.power_off("n1")
    (batch.directory / "stop").touch()
    batch.wait_for(lambda: len(batch.read("all").split()) == 4, "the copy-out")
    assert sorted(batch.read("out").splitlines()) == ["0 on host0 reads x0", "1 on host2 reads x1"]
    assert sorted(batch.read("all").split()) == ["x0", "x0", "x1", "x1"]


def test_a_line_for_all_tasks_keeps_its_ranks_and_the_script_is_told_of_slurms_variables(slurm):  # noqa: F811
    batch = submit(slurm, f"ferry run --assume-no-kill --spares 1 --hand-back {ENDS} never >/dev/null\n"
                          "ferry run -np $SLURM_NTASKS echo rank")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for(lambda: "handed n1 back" in batch.read("err"), "the hand-back")
    batch.finish()
    assert batch.read("out").split() == 6 * ["rank"] and "ferry slurm-env" in batch.read("err")


def test_no_kill_on_the_command_line_is_believed(slurm):  # noqa: F811
    def warns(*words):
        return "--no-kill" in slurm.command("salloc", "--quiet", "-N2", *words, "true").ok().stderr
    assert not warns("--no-kill", "ferry", "run")
    assert warns("ferry", "srun", "--no-kill")


@pytest.mark.parametrize("first_step", ["launch", "recover"])
def test_a_repaired_node_catches_up_outside_the_old_allocation(slurm, first_step):  # noqa: F811
    disk = slurm.ferry.make_directory(slurm.ferry.root / "disk")
    for host in slurm.hosts.values():
        slurm.network.make_private(host, disk)
    slurm.network.hosts["host1"].shell(f"echo old >{disk}/restart")
    batch = submit(slurm, f"ferry run --assume-no-kill --spares 1 -n 2 --local-dir {disk} "
                          f"sh -c '{segment(disk)[2]}'\necho ended")
    slurm.command("ferry", "drain", "n1").ok()
    slurm.power_off("n1")
    (batch.directory / "stop").touch()
    batch.wait_for(lambda: "ended" in batch.read("out"), "the run's end")
    slurm.set_state("n1", "DOWN")
    slurm.boot("n1")
    wait_until(lambda: slurm.state_of("n1") == slurm.state_of("n2") == "idle", "the nodes to be free")
    if first_step == "recover":
        slurm.command("ferry", "recover").ok()
    unrelated = slurm.command("salloc", "--quiet", "-N1", "-w", "n1", "ferry", "run", "-n", 1, "cat", disk / "restart")
    assert unrelated.ok().stdout.split() == ["old", "x1"]
    assert ("now gets that job's files" in unrelated.stderr) == (first_step == "launch")
    wait_until(lambda: slurm.command("squeue", "-h").stdout == "", "every allocation to end")


@pytest.fixture
def repaired(slurm):  # noqa: F811
    """n1 has left the allocation before the job's end, so the later files are n2's. It is back with its old disk."""
    disk = slurm.ferry.make_directory(slurm.ferry.root / "disk")
    for host in slurm.hosts.values():
        slurm.network.make_private(host, disk)
    slurm.network.hosts["host1"].shell(f"echo old >{disk}/restart; echo kept >{disk}/input")
    batch = submit(slurm, f"ferry run --assume-no-kill --spares 1 -n 2 --local-dir {disk} sh -c '{segment(disk)[2]}'")
    slurm.command("ferry", "drain", "n1").ok()
    slurm.power_off("n1")
    slurm.set_state("n1", "DOWN")
    batch.finish()
    slurm.boot("n1")
    wait_until(lambda: slurm.state_of("n1") == slurm.state_of("n2") == "idle", "the nodes to be free")
    return disk


def test_a_node_that_had_left_the_allocation_sets_its_outdated_files_aside(slurm, repaired):  # noqa: F811
    launch = ["salloc", "--quiet", "-N1", "-w", "n1", "ferry", "run", "-n", 1]
    rerun = slurm.command(*launch, "sh", "-c", f"cat {repaired}/restart")
    assert (rerun.status, rerun.stdout) == (125, "") and "went to n2" in rerun.stderr
    other = slurm.command(*launch, "cat", repaired / "input", repaired / "restart")
    assert (other.status, other.stdout) == (1, "kept\n") and "went to n2" in other.stderr
    again = slurm.command(*launch, "sh", "-c", f"cat {repaired}/restart.before-ferry-*").ok()
    assert again.stdout == "old\n" and "went to n2" not in again.stderr


def test_a_rerun_that_takes_any_node_starts_beside_what_it_has_staged_there(slurm, repaired):  # noqa: F811
    slurm.network.hosts["host1"].shell(f"echo new >{repaired}/restart")
    rerun = slurm.command("salloc", "--quiet", "-N1", "-x", "n[0,2-3]", "ferry", "run", "-n", 1,
                          "sh", "-c", f"cat {repaired}/restart").ok()
    assert rerun.stdout == "new\n" and "went to n2" not in rerun.stderr
