"""A snapshot needs no spare memory and no spare core, and its rank cannot tell that it is taken."""

import os
import re
from pathlib import Path

import pytest

from harness import FERRY, Trial
from harness.claims import own_cores
from harness.processes import wait_until
from test_hostile_twins import SmallNodes
from test_replay import SLOW_LINK, STATE_BYTES, Stepper, assert_predicted

# Beside the reserve and two logs, less than a rank's state.
SCARCE_BYTES = 280 << 20


def status_bytes(pid: int, label: str) -> int:
    return int(re.search(rf"{label}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def droppable_bytes(pid: int) -> int:
    return int(re.search(r"LazyFree:\s+(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) << 10


def short_of_memory(ferry, cluster, *habits: str) -> Stepper:
    nodes = SmallNodes(ferry, cluster, *habits)
    nodes.hosts.network.hosts["host1"].shell(f"echo {SCARCE_BYTES} > /sys/fs/cgroup/memory.max")
    return nodes.stepper


def test_system_calls_write_to_a_rank_while_its_snapshot_is_sent(ferry) -> None:
    stepper = Stepper(ferry, "kernel-writes")
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK))
    stepper.finish()


def test_every_rank_gets_a_twin_although_no_snapshot_fits_into_memory(ferry, cluster) -> None:
    stepper = short_of_memory(ferry, cluster, "kernel-writes")
    assert_predicted(stepper.drain("--method", "replay", *SLOW_LINK, node="host1"))
    pattern = r"its snapshot of (\d+) MiB stopped it for \d+ ms, with a buffer of (\d+) MiB"
    wait_until(lambda: len(re.findall(pattern, stepper.log("host1"))) == 2, "two snapshots in the log")
    assert all(int(buffered) < int(size) for size, buffered in re.findall(pattern, stepper.log("host1")))
    stepper.finish()


def test_a_rank_that_waits_for_its_snapshot_to_be_sent_runs_on_after_a_cancel(ferry, cluster) -> None:
    stepper = short_of_memory(ferry, cluster)
    inside, pid = stepper.job.inside, stepper.job.rank(2)["pid"]
    stepper.holds.arm("source.snapshot")
    drain = ferry.spawn(FERRY, "drain", "host1", "--method", "replay", "--bandwidth", "1MB/s", inside=inside)
    stepper.holds.wait("source.snapshot")
    stepper.holds.release("source.snapshot")
    wait_until(lambda: "do not fit into its buffer" in stepper.log("host1"), "the snapshot to be sent")
    assert "tracing stop" in Path(f"/proc/{pid}/status").read_text()
    stepper.job.ferry("cancel", "host1").ok()
    assert drain.wait().status == 1
    stepper.finish()


def test_a_snapshot_is_not_the_ranks_memory_and_ends_with_its_drain(ferry) -> None:
    stepper = Stepper(ferry)
    agent, rank = stepper.job.node("local1")["pid"], stepper.job.rank(2)["pid"]
    peak_bytes = status_bytes(rank, "VmHWM")
    drain = ferry.spawn(FERRY, "drain", "local1", "--method", "replay", "--bandwidth", "1MB/s")
    wait_until(lambda: "its snapshot of" in stepper.log(), "a snapshot")
    assert status_bytes(rank, "VmHWM") < peak_bytes + STATE_BYTES / 2
    assert droppable_bytes(agent) > STATE_BYTES / 2
    ferry.command("cancel", "local1").ok()
    assert drain.wait().status == 1
    wait_until(lambda: droppable_bytes(agent) == 0, "the agent to free the snapshot")
    stepper.finish()


def test_a_full_node_is_drained_with_twins_and_no_thread_stays_pinned(ferry, cluster) -> None:
    cpus = set(sorted(os.sched_getaffinity(0))[-2:])
    ferry.own(own_cores(cpus))
    hosts = cluster(3, wrappers={"host1": ["taskset", "--cpu-list", ",".join(map(str, cpus))]})
    stepper = Stepper(ferry, "tests", hosts=hosts, options=["--bind-to", "none"])
    agent = stepper.job.node("host1")["pid"]
    assert_predicted(stepper.job.move([2, 3], "host2", "--method", "replay", *SLOW_LINK)["moves"])
    lists = hosts.network.hosts["host1"].shell(f"grep -hs Cpus_allowed_list /proc/{agent}/task/*/status || true")
    assert len(set(lists.splitlines())) == 1 and os.sched_getaffinity(agent) == cpus
    stepper.finish()


@pytest.mark.parametrize("method", ["replay", "pre-copy"])
def test_ranks_leave_a_full_node_on_wide_lanes_and_keep_their_affinity(ferry, cluster, method: str) -> None:
    cpus = sorted(os.sched_getaffinity(0))[-3:]
    ferry.own(own_cores(cpus))
    hosts = cluster(2, wrappers={"host0": ["taskset", "--cpu-list", ",".join(map(str, cpus))]})
    trial = Trial(ferry, "-n 3 --spares 1 --bind-to none", settings=["--state", "110M", "--rewrite", 0.05, "--wander"],
                  start=hosts.start)
    moves = trial.job.drain("host0", "--method", method)["moves"]
    assert [move["method"] for move in moves] == [method] * 3
    for rank in trial.job.status()["ranks"]:
        assert os.sched_getaffinity(rank["pid"]) == os.sched_getaffinity(0)
    trial.finish()
