"""Short messages that travel from node to node in bundles. Each job's record of messages is checked at its end."""

import random
import signal

import pytest

from harness import Ferry, Trial, program
from harness.other_mpis import PACKAGES, OtherMpi
from harness.processes import send_signal
from test_channels import borrow_links, reset

LAYOUT = "-n 12 --local 4 --spares 1 --slots 5"
HALOS = ["--neighbours", 12, "--max-size", "1K", "--state", "10K", "--progress", 10, "--wildcard"]


@pytest.fixture(autouse=True)
def ranks_log(ferry: Ferry) -> None:
    ferry.environment["FERRY_LOG"] = "debug"


def wait_for_bundles(job, node: int) -> None:
    job.wait_for(lambda: f"sends bundles to node {node}" in job.stderr, f"bundles for node {node}")


@pytest.mark.parametrize("library, method", [("openmpi4", "replay"), ("openmpi5", "pre-copy"),
                                             ("mpich", "pre-copy"), ("intel", "stop-and-copy")])
def test_halos_are_bundled_again_after_a_drain(ferry: Ferry, library: str, method: str) -> None:
    trial = Trial(ferry, LAYOUT, settings=HALOS, mpi=OtherMpi(ferry, library) if library in PACKAGES else None)
    wait_for_bundles(trial.job, 1)
    trial.job.drain("local1", "--method", method)
    wait_for_bundles(trial.job, 3)
    trial.job.move([2], "local3", "--method", method)
    trial.wait_for_progress()
    trial.finish()


def test_links_that_break_under_bundles_lose_nothing(ferry: Ferry) -> None:
    trial = Trial(ferry, LAYOUT, settings=HALOS)
    wait_for_bundles(trial.job, 1)
    choices = random.Random(1)
    for rank in choices.sample(trial.job.status()["ranks"], 6):
        for link in borrow_links(rank["pid"]):
            with link:
                if choices.random() < 0.4:
                    reset(link)
        trial.wait_for_progress()
    trial.finish()


def test_a_stopped_addressee_holds_up_no_other_ranks_messages(ferry: Ferry) -> None:
    job = ferry.start("-n", 18, "--local", 2, program("channels/stopped_addressee"))
    wait_for_bundles(job, 1)
    stopped = [job.rank(rank)["pid"] for rank in range(9, 17)]
    (ferry.directory / "pause").touch()
    job.wait_for_output("paused", 18)
    send_signal(stopped, signal.SIGSTOP)
    (ferry.directory / "go").touch()
    job.wait_for_output("the last rank has its messages")
    send_signal(stopped, signal.SIGCONT)
    job.wait().ok()
