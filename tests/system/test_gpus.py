"""Ranks that use CUDA move, on a stand-in for the driver. tests/gpu has the trials for a real GPU."""

import os
import re
import signal
import socket

import pytest

from harness import HoldPoints, is_alive, program, wait_until
from harness.gpus import Gpus
from harness.processes import family_of

DEVICE_STATE = program("gpu/device_state")


class Site:
    """host0 and host1 start with a rank each, and the others are spares."""

    def __init__(self, ferry, cluster, nodes, slots, **options):
        self.ferry, self.holds, self._gpus = ferry, HoldPoints(ferry), Gpus(ferry)
        self.hosts = cluster(
            nodes, slots=slots, agent_env={**self._gpus.environment, **self.holds.environment}, **options
        )
        self.gpus = [self._gpus.node_of(self.hosts.agents[name].pid) for name in self.hosts.names]

    def start(self, *command, env=None, processes=2, ranks=2):
        self.job = self.hosts.start(
            "-n",
            ranks,
            "--spares",
            len(self.gpus) - 2,
            *(command or [DEVICE_STATE, 24]),
            env={**self._gpus.environment, **(env or {})},
        )
        self.job.wait_for_output("running", processes)
        return self.job.wait_running()

    def begin_move(self, rank, node, *options):
        return self.ferry.spawn(self.ferry.program, "move", rank, "--to", node, *options, inside=self.job.inside)

    def finish(self, processes=2):
        (self.ferry.directory / "stop").touch()
        result = self.job.wait().ok()
        assert result.stdout.count("right") == processes
        return result

    def helpers(self, node):
        return [
            pid
            for pid in family_of(self.hosts.agents[node].pid)
            if os.path.realpath(f"/proc/{pid}/exe").endswith("/ferry-gpu")
        ]


@pytest.fixture
def site(ferry, cluster):
    return lambda nodes=3, slots=1, **options: Site(ferry, cluster, nodes, slots, **options)


def test_a_rank_moves_with_its_device_memory(site):
    site = site()
    job = site.start(env={"CUDA_VISIBLE_DEVICES": "1"})
    wait_until(lambda: job.node("host0")["drain_bytes"] > 24 << 20, "the forecast to count the device memory")
    assert job.node("host0")["drain_seconds"] > 0.7
    for node, method in ("host2", "stop-and-copy"), ("host0", "pre-copy"), ("host2", "replay"):
        (move,) = job.move([0], node, "--method", method)["moves"]
        assert move["bytes"] > 20 << 20 and move["method"] != "replay"
    with open(f"/proc/{job.rank(0)['pid']}/maps") as maps:
        assert "/dev/nvidia1\n" in maps.read()
    job.drain("host1")
    assert "cannot move" not in site.finish().stderr


def test_the_drivers_buffer_is_advised_to_have_huge_pages(site):
    if not os.path.exists("/sys/kernel/mm/transparent_hugepage"):
        pytest.skip("the kernel has no transparent huge pages")
    site = site()
    pid = site.start().rank(0)["pid"]
    site.holds.arm("source.copy")
    move = site.begin_move(0, "host2")
    site.holds.wait("source.copy")
    with open(f"/proc/{pid}/smaps") as smaps:
        assert any(
            "hg" in flags.split()
            for flags in re.findall(r"^Size: +24576 kB.*?VmFlags:(.*?)$", smaps.read(), re.S | re.M)
        )
    site.holds.release("source.copy")
    move.wait().ok()
    site.finish()


def test_a_group_with_gpus_moves_in_waves(site):
    site = site(slots=2)
    job = site.start(processes=4, ranks=4)
    moves = job.drain("host0", "--method", "waves")["moves"]
    assert [move["outcome"] for move in moves] == 2 * ["committed"]
    assert site.gpus[2].calls().count("restore") == 2
    site.finish(processes=4)


def test_a_group_with_gpus_is_not_parted_behind_the_gate(ferry, site):
    site = site(slots=2, private_directory=ferry.temporary)
    job = site.start("--local-dir", ferry.temporary, DEVICE_STATE, 24, processes=4, ranks=4)
    job.drain("host0", "--method", "waves")
    assert "a rank uses a GPU" in (ferry.home / "logs/host0.log").read_text()
    site.finish(processes=4)


def test_a_child_moves_with_its_own_gpu(site):
    site = site()
    job = site.start(DEVICE_STATE, 8, "child", processes=4)
    job.move([0], "host2")
    assert site.gpus[2].calls().count("restore") == 2
    site.finish(processes=4)


def test_a_job_without_a_gpu_never_calls_the_driver(site):
    site = site()
    job = site.hosts.start("-n", 2, "--spares", 1, program("launch/ends"), "never").wait_running()
    job.drain("host0")
    (site.ferry.directory / "stop").touch()
    job.wait().ok()
    assert not any(node.calls() for node in site.gpus)


def test_a_rank_with_a_gpu_moves_only_if_that_is_switched_on(site):
    site = site()
    job = site.start(env={"FERRY_MOVE_GPUS": ""})
    assert "FERRY_MOVE_GPUS=1" in job.refusal(0, "host2")
    assert not any(node.calls() for node in site.gpus)
    site.finish()


def test_a_dry_run_touches_no_gpu(site):
    site = site()
    job = site.start()
    job.drain("host0", "--dry-run")
    assert {call for node in site.gpus for call in node.calls()} == {"survey"}
    site.gpus[2].describe(name="A100")
    assert "A100" in job.ferry("drain", "host0", "--dry-run", "--json").stdout
    site.finish()


def test_a_destination_needs_fitting_gpus(site):
    site = site()
    job = site.start()
    for change, reason in [
        ({"driver": "590.2"}, "version 580.1 of NVIDIA's driver, and the destination has 590.2"),
        ({"name": "A100"}, "of the type A100"),
        ({"count": 1}, "it needs GPU 1"),
        ({"count": 0}, "it needs a GPU"),
        ({"mig": True}, "MIG"),
        ({"mebibytes": 20}, "it needs 24 MiB on GPU 0, and 20 MiB are free"),
    ]:
        site.gpus[2].describe(**change)
        assert reason in job.refusal(0, "host2")
    assert "lock" not in site.gpus[0].calls()
    site.finish()


@pytest.mark.parametrize("visible", ["1", "0,1"])
def test_a_gpu_that_does_not_answer_bars_only_the_ranks_that_see_it(site, visible):
    site = site()
    site.gpus[0].lose_first_gpu()
    job = site.start(env={"CUDA_VISIBLE_DEVICES": visible})
    if visible == "1":
        job.move([0], "host2")
    else:
        assert "GPU 0, which does not answer" in job.refusal(0, "host2")
    site.finish()


def test_a_gpu_that_is_named_by_its_uuid_is_refused(site):
    site = site()
    job = site.start(env={"CUDA_VISIBLE_DEVICES": site.gpus[0].uuids[0]})
    assert "name GPUs by their numbers" in job.refusal(0, "host2")
    site.finish()


def test_a_drain_finds_the_spare_that_has_gpus(site):
    site = site(4)
    site.gpus[2].describe(count=0)
    job = site.start()
    job.drain("host0")
    assert job.rank(0)["node"] == "host3"
    site.finish()


def test_a_leaving_rank_keeps_its_gpu_until_the_commit(site):
    site = site()
    site.gpus[0].describe(mebibytes=40)
    job = site.start()
    site.holds.arm("source.copy")
    move = site.begin_move(0, "host2")
    site.holds.wait("source.copy")
    assert "checkpoint" in site.gpus[0].calls()
    refused = job.ferry("drain", "host1", "--to", "host0", "--oversubscribe", "--json")
    assert "it needs 24 MiB on GPU 0, and 16 MiB are free" in refused.stdout
    site.holds.release("source.copy")
    move.wait().ok()
    job.drain("host1", "--to", "host0")
    site.finish()


@pytest.mark.parametrize(
    "feature, name",
    [("managed", "managed memory"), ("ipc", "CUDA IPC"), ("nccl", "NCCL"), ("mps", "MPS"), ("mig", "MIG")],
)
def test_what_cannot_move_shows_in_the_status(site, feature, name):
    site = site()
    site.gpus[0].describe(mig=feature == "mig")
    with socket.socket(socket.AF_UNIX) as server:
        path = site.ferry.make_directory(site.ferry.directory / "nvidia-mps") / "control"
        server.bind(str(path))
        server.listen()
        site.ferry.give(path)
        job = site.start(DEVICE_STATE, 1, feature)
        wait_until(lambda: name in job.rank(0)["obstacle"], "the obstacle")
        assert name in job.refusal(0, "host2")
        assert "lock" not in site.gpus[0].calls()
        site.finish()


def test_a_listener_is_not_taken_for_nccl_without_cuda(site):
    site = site()
    script = (
        "import ctypes, os, socket, time; from mpi4py import MPI; ctypes.CDLL('libnccl.so.1')\n"
        "server = socket.create_server(('127.0.0.1', 0)); print('running', flush=True)\n"
        "while not os.path.exists('stop'): time.sleep(0.05)\n"
        "print('right')"
    )
    reason = site.start("/usr/bin/python3", "-c", script).refusal(0, "host2")
    assert "127.0.0.1" in reason and "NCCL" not in reason
    site.finish()


def test_the_fork_of_a_cuda_process_is_an_obstacle(site):
    site = site()
    job = site.start(DEVICE_STATE, 1, "fork")
    assert "fork of a CUDA process" in job.ferry("move", 0, "--to", "host2", "--timeout", 2, "--json").stdout
    site.finish()


def test_what_only_the_driver_refuses_is_tried_once(site):
    site = site()
    job = site.start(DEVICE_STATE, 1, "small-managed")
    assert "managed memory" in job.refusal(0, "host2")
    wait_until(lambda: "managed memory" in job.rank(0)["obstacle"], "the obstacle")
    assert site.gpus[0].calls().count("checkpoint") == 1
    site.finish()


CALLS = [(0, "init"), (0, "lock"), (0, "checkpoint"), (2, "init"), (2, "state"), (2, "restore"), (2, "unlock")]


def test_a_call_that_fails_costs_at_most_the_move(site):
    site = site()
    job = site.start()
    for node, call in CALLS:
        site.gpus[node].fail(call)
        if job.ferry("move", 0, "--to", "host2").status == 0:  # at its second attempt
            job.move([0], "host0")
        assert not site.gpus[node].will_fail(call)
    site.finish()


def test_a_call_that_fails_once_after_an_abort_does_not_cost_the_rank(site):
    site = site()
    job = site.start()
    for call in "state", "restore", "unlock":
        site.gpus[2].fail("restore")
        site.gpus[0].fail(call)
        if job.ferry("move", 0, "--to", "host2").status == 0:  # at its second attempt
            job.move([0], "host0")
        assert not site.gpus[0].will_fail(call)
    site.finish()


def test_a_slow_call_only_delays_the_move(site):
    site = site()
    job = site.start()
    for node, call in CALLS:
        site.gpus[node].hang(call)
    move = site.begin_move(0, "host2")
    for node, call in sorted(CALLS, key=lambda each: each[1] != "init"):
        site.gpus[node].wait_for_hang(call)
        assert job.rank(0)["movable"]
        site.gpus[node].release(call)
    move.wait().ok()
    assert "cannot move" not in site.finish().stderr


@pytest.mark.parametrize("node, call", [*CALLS, (2, "survey")])
def test_a_call_that_hangs_costs_only_the_move(site, node, call):
    site = site()
    job = site.start()
    site.gpus[node].hang(call)
    assert "driver has not answered" in job.refusal(0, "host2")
    if (node, call) in [(0, "lock"), (0, "checkpoint")]:
        wait_until(lambda: "driver hangs" in job.rank(0)["obstacle"], "the status to say so")
    site.gpus[node].release(call)
    wait_until(lambda: job.rank(0)["movable"], "the rank to have its GPU")
    job.move([0], "host2")
    site.finish()


@pytest.mark.parametrize("point", ["source.copy", "destination.commit"])
def test_an_abort_is_reported_when_the_rank_has_its_gpu_again(site, point):
    site = site()
    job = site.start()
    site.holds.arm(point)
    site.gpus[0].hang("restore")
    move = site.begin_move(0, "host2")
    site.holds.wait(point)
    site.hosts.kill("host2")
    site.holds.release(point)
    site.gpus[0].wait_for_hang("restore")
    assert job.rank(0)["node"] == "host0" and move.is_running()
    site.gpus[0].release("restore")
    assert move.wait().status == 1
    assert site.gpus[0].calls().count("unlock") == 1
    site.finish()


@pytest.mark.parametrize("call", ["lock", "checkpoint"])
def test_the_death_of_the_helper_leaves_no_rank_locked(site, call):
    site = site()
    site.start()
    site.gpus[0].hang(call)
    move = site.begin_move(0, "host2")
    site.gpus[0].wait_for_hang(call)
    for pid in site.helpers("host0"):
        os.kill(pid, signal.SIGKILL)
    site.gpus[0].release(call)
    move.wait()
    site.finish()


@pytest.mark.parametrize("node, call", [(0, "checkpoint"), (2, "restore")])
def test_an_agent_that_dies_leaves_no_rank_locked(site, node, call):
    site = site()
    job = site.start("--node-timeout", 5, DEVICE_STATE, 24) if node == 0 else site.start()
    site.gpus[node].hang(call)
    move = site.begin_move(0, "host2")
    site.gpus[node].wait_for_hang(call)
    agent = site.hosts.agents[f"host{node}"]
    family = family_of(agent.pid)
    agent.process.kill()
    wait_until(lambda: not any(map(is_alive, family)), "its helper and its ranks to end")
    assert move.wait().status == 1
    assert job.wait().status == 125 if node == 0 else site.finish()


def test_a_gpu_that_an_outsider_has_filled_stops_the_job(site):
    site = site()
    job = site.start()
    site.holds.arm("source.copy")
    move = site.begin_move(0, "host2")
    site.holds.wait("source.copy")
    site.gpus[0].describe(mebibytes=8)
    site.gpus[2].fail("restore")
    site.holds.release("source.copy")
    result = job.wait()
    assert result.status == 125
    assert "could not get its GPUs back" in result.stderr and "CUDA_ERROR_OUT_OF_MEMORY" in result.stderr
    assert move.wait().status == 1
