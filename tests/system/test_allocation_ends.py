"""A launch outlasts a suspension of its allocation, and a job its salloc's --kill-command."""

import os
import shutil

import pytest

from harness import Ferry, example, wait_until
from harness.admin import start_under_salloc
from harness.slurm import Slurm
from harness.slurm_sites import SlurmWithAccounting

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and network namespaces need root"),
    pytest.mark.privileged,
]


def test_a_suspension_does_not_use_up_the_agents_time_to_start(ferry: Ferry) -> None:
    """The stand-in for srun has the allocation suspended for longer than the agents' two minutes."""
    slurm, tools = ferry.own(Slurm(ferry, 2)), ferry.directory / "tools"
    tools.mkdir()
    (tools / "srun").write_text(f"""#!/bin/sh
        case "$*" in *" agent "*)
            scontrol suspend $SLURM_JOB_ID && : >suspended; sleep 123; scontrol resume $SLURM_JOB_ID;; esac
        exec {shutil.which("srun")} "$@"
        """)
    (tools / "srun").chmod(0o755)
    line = "salloc", "--nodes=2", "sh", "-c", f'PATH={tools}:$PATH exec "$@"', "-", ferry.program, "run", "-n", 2
    job = ferry.spawn(*line, "echo", "done", inside=slurm.network.inside("head"), env=slurm.environment())
    assert job.wait(timeout=600).ok().stdout == "done\ndone\n"
    assert (ferry.directory / "suspended").exists()


def test_the_last_node_stays_if_salloc_would_signal_the_launcher(ferry: Ferry) -> None:
    slurm = ferry.own(SlurmWithAccounting(ferry, 2))
    options = "-n", 2, "--spares", 1, "--hand-back", "--rejoin", "auto"
    program = example("traffic"), "--rate", 200, "--until", "stop"
    job = start_under_salloc(slurm, 2, *options, *program, options=("--kill-command",))
    slurm.command("scontrol", "reboot", "ASAP", "nextstate=RESUME", "ALL").ok()
    slurm.obey_reboot_order(*job.wait_for(slurm.take_reboot_orders, "the spare's reboot"))
    job.wait_for(lambda: "salloc has --kill-command" in job.stderr, "the last node to stay")
    (ferry.directory / "stop").touch()
    job.wait().ok()
    wait_until(lambda: slurm.command("squeue", "-h").ok().stdout == "", "every allocation to end")
