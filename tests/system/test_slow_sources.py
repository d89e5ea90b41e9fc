"""A drain does not keep the job on a slow node for the sake of a short stall."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, Ferry
from harness.claims import own_cores
from harness.load import Load
from harness.processes import wait_until
from harness.slowness import busy_loops

pytestmark = pytest.mark.usefixtures("namespaces")
CORE = max(os.sched_getaffinity(0))


def start_on_one_core(ferry: Ferry) -> tuple[Cluster, Load]:
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("the spare needs a CPU that the source lacks")
    ferry.own(own_cores([CORE]))
    hosts = ferry.own(Cluster(ferry, 2, wrappers={"host0": ["taskset", "--cpu-list", str(CORE)]}))
    return hosts, Load(hosts, 1, 1, mib=16, dirty_percent=100, pause_seconds=0)


def test_the_planner_finds_that_its_node_is_slow(ferry: Ferry) -> None:
    _, load = start_on_one_core(ferry)
    with busy_loops(ferry, [CORE] * 7):
        load.job.drain("host0")
    log = ferry.home / "logs/host0.log"
    wait_until(lambda: "drain: done" in log.read_text(), "the log")
    assert re.search(r"the job loses \d+% of its progress|it costs the job more than it can save", log.read_text())
    load.finish()


@pytest.mark.privileged
@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="the kernel has no autogroups")
def test_the_agent_has_the_share_of_its_ranks_only_while_they_are_frozen(ferry: Ferry) -> None:
    hosts, load = start_on_one_core(ferry)
    group = Path(f"/proc/{hosts.agents['host0'].process.pid}/autogroup")
    drain = load.begin("drain", "host0", "--method", "stop-and-copy", "--bandwidth", "100KB/s")
    wait_until(lambda: group.read_text().split()[-1] == "-3", "twice the weight")
    load.job.ferry("undrain", "host0").ok()
    drain.wait()
    wait_until(lambda: group.read_text().split()[-1] == "0", "the usual weight")
    load.finish()


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="the kernel has no autogroups")
def test_a_drain_ends_while_the_kernel_refuses_every_change_of_the_share(ferry: Ferry) -> None:
    hosts = ferry.own(Cluster(ferry, 2))
    load, agent, calls = Load(hosts, 1, 1), hosts.agents["host0"].pid, ferry.root / "calls"
    with subprocess.Popen(["strace", "-qq", "-o", calls, "-p", str(agent), "-P", f"/proc/{agent}/autogroup",
                           "--trace=write", "--inject=write:error=EAGAIN"]) as tracer:
        try:
            wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{agent}/status").read_text(), "strace")
            load.job.drain("host0")
        finally:
            tracer.terminate()
    assert "EAGAIN" in calls.read_text()
    load.finish()
