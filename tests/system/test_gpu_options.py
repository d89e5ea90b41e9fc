"""srun's options for GPUs give each rank what srun gives it, under real Slurm."""

import pytest

from harness import FERRY
from harness.slurm_sites import SlurmWithGpus

SHOW = "sh -c 'echo $SLURM_PROCID $CUDA_VISIBLE_DEVICES' | sort | xargs"


class SlurmWithTwoGpus(SlurmWithGpus):
    files = ["/dev/full", "/dev/zero"]


@pytest.mark.privileged
@pytest.mark.parametrize(
    "of_job, of_steps",
    [
        ("--gpus-per-node=2", ["--gpus=4", "--gpus-per-task=1"]),
        ("--gres=gpu:2", ["--gpu-bind=map_gpu:1,0"]),
        ("--gpus-per-task=1", ["--gres=none", ""]),
        ("--gpus=4", ["", "--gpu-bind=map_gpu:1,0"]),
    ],
)
def test_ranks_see_the_gpus_that_srun_shows_them(ferry, namespaces, of_job, of_steps):
    slurm = ferry.own(SlurmWithTwoGpus(ferry, 2, "CPUs=2 Gres=gpu:2"))
    script = "; ".join(f"{srun} {option} {SHOW}" for option in of_steps for srun in ("srun", f"{FERRY} srun"))
    batch = slurm.submit("--nodes=2", "--ntasks=4", "--ntasks-per-node=2", of_job, "--wrap", script)
    assert batch.wait().status == 0, (ferry.directory / "err").read_text()
    lines = (ferry.directory / "out").read_text().splitlines()
    assert lines[::2] == lines[1::2] and lines[-1] in ("0 0 1 1 2 0 3 1", "0 1 1 0 2 1 3 0"), (
        ferry.directory / "err"
    ).read_text()


@pytest.mark.parametrize(
    "option, advice",
    [("--gpus-per-task=0", "write a number above 0"), ("--gpu-bind=mask_gpu:0x1", "write none, closest")],
)
def test_a_bad_binding_is_told_what_to_write(ferry, option, advice):
    result = ferry.command("srun", "--local", 2, option, "true")
    assert result.status == 2 and advice in result.stderr


def test_a_binding_of_sbatchs_that_ferry_lacks_does_not_stop_the_job(ferry):
    variables = {"SLURM_GPU_BIND": "mask_gpu:0x1", "SLURM_GPUS_PER_TASK": "h200:1", "CUDA_VISIBLE_DEVICES": "2,3"}
    result = ferry.command("srun", "--local", 1, "-n", 2, "printenv", "CUDA_VISIBLE_DEVICES", env=variables).ok()
    assert sorted(result.lines()) == ["2", "3"] and "SLURM_GPU_BIND" in result.stderr
