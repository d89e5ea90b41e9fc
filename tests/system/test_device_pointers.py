"""Device pointers in MPI calls work, or stop the job with an explanation. The driver is the stand-in."""

import pytest

from harness import program
from harness.gpus import Gpus
from harness.other_mpis import OtherMpi

WITH_CUDA = ["openmpi4-cuda", "openmpi5-cuda"]


@pytest.fixture
def environment(ferry, namespaces):
    gpus = Gpus(ferry)
    gpus.node_of("self")
    return gpus.environment


def built_for(ferry, name):
    if not name:
        return [program("gpu/device_pointers")]
    # The default, except in conda-forge's settings.
    return ["env", "OMPI_MCA_opal_cuda_support=1", OtherMpi(ferry, name).program("gpu/device_pointers")]


@pytest.mark.parametrize("mpi", WITH_CUDA)
def test_messages_and_collectives_take_device_pointers(ferry, environment, mpi):
    job = ferry.start("--local", 3, "--spares", 1, "-n", 3, *built_for(ferry, mpi), env=environment)
    job.wait_for_output("running", 3)
    job.wait_running().drain("local0")
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stdout.count("right") == 3


@pytest.mark.parametrize(
    "mpi, mode, words",
    [
        ("openmpi5-cuda", "window", "a device pointer for a window"),
        ("openmpi4-cuda", "origin", "a device pointer in a one-sided call"),
        ("mpich", "messages", "a device pointer under MPICH"),
        ("", "messages", "the CPU has touched a GPU's memory"),
    ],
)
def test_other_uses_stop_the_job(ferry, environment, mpi, mode, words):
    result = ferry.run("--local", 2, "-n", 2, *built_for(ferry, mpi), mode, env=environment)
    assert result.status == 125 and words in result.stderr


def test_an_ordinary_fault_stays_what_it_is(ferry, environment):
    result = ferry.run("--local", 2, "-n", 2, program("gpu/device_pointers"), "crash", env=environment)
    assert result.status == 139 and "GPU's memory" not in result.stderr
