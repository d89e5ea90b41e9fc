"""`scontrol reboot` of every node finishes under a running job, in a real Slurm with slurmdbd."""

import pytest

from harness import Ferry, example, wait_until
from harness.admin import start_under_salloc
from harness.slurm_sites import SlurmWithAccounting

NODES, RANKS = 4, 6


@pytest.mark.privileged
@pytest.mark.parametrize("urgency", [["ASAP"], []], ids=["asap", "when-idle"])
def test_slurm_reboots_every_node_and_the_job_lives(ferry: Ferry, urgency: list[str]) -> None:
    slurm = ferry.own(SlurmWithAccounting(ferry, NODES))
    options = "-n", RANKS, "--spares", 1, "--hand-back", "--rejoin", "auto"
    job = start_under_salloc(slurm, NODES, *options, example("traffic"), "--rate", 2000, "--until", "stop")
    slurm.command("scontrol", "reboot", *urgency, "nextstate=RESUME", "ALL").ok()
    rebooted: list[str] = []
    while len(rebooted) < NODES:
        for node in job.wait_for(slurm.take_reboot_orders, f"a reboot after those of {rebooted}"):
            slurm.obey_reboot_order(node)
            rebooted.append(node)
    assert sorted(rebooted) == list(slurm.hosts)

    def states() -> list[str]:
        return sorted(node["state"] for node in job.status()["nodes"])

    job.wait_for(lambda: states() == ["active", "active", "active", "spare"], "every node to be back")
    assert "REBOOT" not in slurm.command("scontrol", "show", "nodes").ok().stdout
    (ferry.directory / "stop").touch()
    finished = job.wait().ok()
    steps = finished.stdout.split("steps ")[1].split()[0]
    assert finished.stdout == ferry.mpirun("-n", RANKS, example("traffic"), "--steps", steps).ok().stdout
    assert "trying again" not in finished.stderr
    wait_until(lambda: slurm.command("squeue", "-h").ok().stdout == "", "every allocation to end")
