"""Trials on a real GPU, between stand-in nodes that share it: `make gpu-trials`. Root runs them as nobody.

They need 40 GB of host memory, and the last one fills the GPU for a moment.
A framework that Python lacks is skipped.
"""

import importlib.util
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import BUILD, HoldPoints, program, wait_until
from harness.other_mpis import OtherMpi

STENCIL = BUILD / "tests/gpu/stencil"
FRAMEWORKS = [sys.executable, Path(__file__).with_name("frameworks.py")]
NODES = ["--local", 3, "--spares", 1, "-n", 2, "--bind-to", "none"]


class GpuJob:
    """The program gets the number of steps in place of "-", in the undisturbed run."""

    def __init__(self, ferry, *command):
        self.ferry, self.command, self.holds = ferry, command, HoldPoints(ferry)
        self.job = ferry.start(*NODES, *command, env={"FERRY_MOVE_GPUS": "1", **self.holds.environment})
        self.job.wait_for_output("running")

    def drain(self, count, *options):
        for _ in range(count):
            node = self.job.rank(1)["node"]
            (move,) = self.job.drain(node, "--stay-on", *options)["moves"]
            assert move["outcome"] == "committed"
            self.job.ferry("undrain", node).ok()

    def hold_move(self, point):
        self.holds.arm(point)
        move = self.ferry.spawn(self.ferry.program, "move", 1, "--to", "local2")
        self.holds.wait(point)
        return move

    def stop(self):
        (self.ferry.directory / "stop").touch()
        result = self.job.wait().ok()
        logs = "".join(log.read_text() for log in self.ferry.home.glob("logs/*.log"))
        print(
            *re.findall(r"stall .*|.* one way", result.stdout),
            *re.findall(r"the (\w+) of its GPUs has taken (.*)", logs)[:6],
        )
        return result

    def compare(self):
        (result,) = re.findall("result .*", self.stop().stdout)
        plain = self.ferry.run(*NODES, *(result.split()[1] if word == "-" else word for word in self.command))
        assert result in plain.ok().lines()


def test_twenty_drains(ferry):
    job = GpuJob(ferry, STENCIL, 64, "-", "graph", "pool")
    job.job.drain("local1", "--dry-run")
    job.drain(20)
    job.compare()
    assert "cannot move" not in job.job.stderr


def test_pinned_memory_in_a_precopy(ferry):
    job = GpuJob(ferry, STENCIL, 64, "-", "pinned")
    job.drain(2, "--method", "pre-copy")
    job.compare()


@pytest.mark.parametrize("point", ["source.copy", "destination.commit"])
def test_an_abort(ferry, point):
    job = GpuJob(ferry, STENCIL, 256, "-")
    move = job.hold_move(point)
    job.job.kill_node("local2")
    job.holds.release(point)
    assert move.wait().status == 1
    job.compare()


@pytest.mark.parametrize("kind", ["torch", "cupy", "jax"])
def test_a_framework(ferry, kind):
    if importlib.util.find_spec(kind) is None:
        pytest.skip(f"Python lacks {kind}")
    job = GpuJob(ferry, *FRAMEWORKS, kind, "-")
    job.drain(2)
    job.compare()


@pytest.mark.parametrize(
    "command, name",
    [
        ([STENCIL, 64, "-", "managed"], "managed memory"),
        ([STENCIL, 64, "-", "ipc"], "IPC"),
        ([*FRAMEWORKS, "nccl", "-"], "NCCL"),
    ],
    ids=["managed", "ipc", "nccl"],
)
def test_a_refusal(ferry, command, name):
    if name == "NCCL" and importlib.util.find_spec("torch") is None:
        pytest.skip("Python lacks torch")
    job = GpuJob(ferry, *command)
    wait_until(lambda: name in job.job.rank(1)["obstacle"], "the obstacle", 20)
    assert name in job.job.refusal(1, "local2")
    job.stop()


@pytest.mark.parametrize("mpi", ["openmpi4-cuda", "openmpi5-cuda"])
def test_device_pointers(ferry, mpi):
    job = GpuJob(
        ferry, "env", "OMPI_MCA_opal_cuda_support=1", OtherMpi(ferry, mpi).program("gpu/device_pointers"), "time"
    )
    job.drain(2)
    assert job.stop().stdout.count("right") == 2


def test_a_child(ferry):
    job = GpuJob(ferry, program("gpu/device_state"), 16, "child")
    job.job.wait_for_output("running", 4)
    job.drain(2)
    assert job.stop().stdout.count("right") == 4


def test_eight_gibibytes(ferry):
    job = GpuJob(ferry, STENCIL, 8192, "-")
    wait_until(lambda: job.job.node("local1")["drain_bytes"] > 8 << 30, "the forecast to count the device memory", 30)
    job.drain(3)
    job.compare()


def test_an_outsider_fills_the_gpu(ferry):
    job = GpuJob(ferry, STENCIL, 2048, "-")
    move = job.hold_move("source.copy")
    with subprocess.Popen([STENCIL, "fill"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as outsider:
        assert outsider.stdout.readline() == b"full\n"
        job.holds.release("source.copy")
        result = job.job.wait()
    assert move.wait().status == 1
    assert result.status == 125 and "could not get its GPUs back" in result.stderr
