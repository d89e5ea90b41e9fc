"""`ferry roll` and `ferry replace` against real Slurm daemons."""

import os

import pytest

from harness import FERRY, Ferry, wait_until
from harness.admin import Turns, start_under_salloc
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter
from harness.ferry import Job
from harness.slurm import Slurm

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and network namespaces need root"),
    pytest.mark.privileged,
]


@pytest.fixture
def slurm(ferry: Ferry) -> Slurm:
    return ferry.own(Slurm(ferry, 4))


def finish(slurm: Slurm, job: Job) -> None:
    expect_all_chatter(finish_chatter(slurm.ferry, job).stdout, 2)
    wait_until(lambda: slurm.command("squeue", "-h").ok().stdout == "", "every allocation to end")


def test_a_roll_asks_slurm_for_a_node_that_has_left_the_allocation(ferry: Ferry, slurm: Slurm) -> None:
    job, turns = start_under_salloc(slurm, 3, "-n", 2, "--spares", 1, CHATTER), Turns(ferry)
    roll = slurm.log_in(FERRY, "roll", "--no-reboot", "--exec", turns.command, "--grace", 0, "n1")
    assert turns.take(roll) == "n1"
    slurm.power_off("n1")
    slurm.set_state("n1", "DOWN")
    turns.end("n1")
    roll.wait_for_output("its state in Slurm is 'down")
    slurm.boot("n1")
    assert "asked Slurm for n1" in roll.wait().ok().stderr
    job.move([1], "n1")
    finish(slurm, job)


def test_replace_asks_slurm_for_the_new_node(slurm: Slurm) -> None:
    job = start_under_salloc(slurm, 3, "-n", 2, "--spares", 1, CHATTER)
    job.drain("n1")
    refused = slurm.command(FERRY, "replace", "n1", "n9")
    assert refused.status == 1 and "Slurm has no node n9" in refused.stderr
    slurm.command(FERRY, "replace", "n1", "n3").ok()
    job.move([1], "n3")
    finish(slurm, job)


def test_any_node_is_requested_for_one_that_stays_down(slurm: Slurm) -> None:
    job = start_under_salloc(slurm, 2, "-n", 2, "--rejoin", "auto", "--replace-after", 1, CHATTER)
    job.drain("n1")
    slurm.power_off("n1")
    slurm.set_state("n1", "DOWN")
    job.wait_for(lambda: job.rank(1)["node"] in ("n2", "n3"), "rank 1 to spread out to another node")
    assert len(job.status()["nodes"]) == 2
    finish(slurm, job)
