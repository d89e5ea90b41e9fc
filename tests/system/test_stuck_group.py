"""A parted group that can move neither on nor back. It takes twelve minutes, so only `make many-drains` runs it."""

import pytest

from harness import wait_until
from test_gate import RANKS, Mates

# A pipe in packet mode passes the gate, and refuses every move.
GET_STUCK = """
pipe = os.pipe2(os.O_DIRECT)
open("late", "w")"""


def test_a_group_that_is_stuck_on_two_nodes_stops_the_job_and_loses_no_log(ferry, namespaces, request):
    if not request.config.getoption("drained_jobs"):
        pytest.skip("it is part of `make many-drains`")
    mates = Mates(ferry, program="in_step.py")
    drain = mates.part("host0", "host1")
    mates.run_in_all(GET_STUCK)
    mates.job.wait_for(lambda: mates.log().count("the gate holds") >= RANKS, "each rank to be held")
    mates.hosts.holds.release("source.flush")
    run = mates.job.wait(timeout=1800)
    assert run.status == 125
    assert "node host0" in run.stderr and "neither on nor back" in run.stderr and "packet" in run.stderr
    assert drain.wait().status != 0
    wait_until(lambda: not mates.hosts.guests(), "all but the agents to end")
    steps = [str(step) for step in range(mates.step() + 1)]
    for rank in range(RANKS):
        assert mates.hosts.shell("host0", f"cat log.{rank}").split() == steps
    assert sorted(mates.hosts.shell("host0", "ls -A").split()) == [f"log.{rank}" for rank in range(RANKS)]
    assert not mates.hosts.shell("host1", "ls -A")
