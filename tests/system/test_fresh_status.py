"""Once a command has returned, the next `ferry status` or `ferry history` shows its effect, though an agent is slow."""

import contextlib
import json
import signal
import threading
from collections.abc import Callable, Iterator

import pytest
from harness import FERRY, HoldPoints
from harness.chatter import CHATTER, finish_chatter
from harness.cluster import Cluster
from harness.ferry import Ferry, Job
from harness.processes import family_of, send_signal

# Longer than any wait after which a command would settle for an old answer, and shorter than the
# silence after which the tree gives a node up.
STALL_SECONDS = 1


@contextlib.contextmanager
def stalled(agent: int) -> Iterator[None]:
    """The agent gets no CPU from now on, for a while or to the end of the block."""
    send_signal([agent], signal.SIGSTOP)
    alarm = threading.Timer(STALL_SECONDS, send_signal, [[agent], signal.SIGCONT])
    alarm.start()
    try:
        yield
    finally:
        alarm.cancel()
        alarm.join()
        send_signal([agent], signal.SIGCONT)


def states(job: Job) -> list[str]:
    return [node["state"] for node in job.status()["nodes"]]


def agents(job: Job) -> list[int]:
    return [node["pid"] for node in job.status()["nodes"]]


@pytest.mark.parametrize("command", ["undrain", "cancel"])
def test_a_slow_root_is_not_answered_for_from_an_old_copy_of_its_table(ferry: Ferry, command: str) -> None:
    job = ferry.start("--local", 2, "--spares", 1, "-n", 1, CHATTER).wait_running()
    job.drain("local0", "--no-wait", "--bandwidth", "10kB/s")
    root = agents(job)[0]  # this roll call also brings the spare's copy up to date
    job.ferry(command, "local0").ok()
    with stalled(root):
        assert states(job) == ["active", "spare"]
    finish_chatter(ferry, job)


def test_the_undrain_of_the_former_root_waits_for_a_slow_successor(ferry: Ferry,
                                                                   cluster: Callable[[int], Cluster]) -> None:
    nodes = cluster(2)
    job = nodes.start("-n", 1, "--spares", 1, CHATTER).wait_running()
    former, successor = agents(job)
    job.drain("host0")
    with stalled(successor):
        nodes.command("undrain", "--here", on="host0").ok()
        send_signal([former], signal.SIGSTOP)
    with stalled(former):
        assert states(job) == ["spare", "active"]
    finish_chatter(ferry, job)


@pytest.mark.parametrize("command", ["undrain", "cancel"])
def test_an_order_on_the_host_waits_for_a_slow_root(ferry: Ferry, cluster: Callable[[int], Cluster],
                                                    command: str) -> None:
    nodes = cluster(3)
    job = nodes.start("-n", 2, "--spares", 1, CHATTER).wait_running()
    root, own, _ = agents(job)
    with stalled(root):
        # The report of the second order has to wait for the root's reply to that of the first.
        nodes.command("drain", "--here", "--no-wait", "--bandwidth", "10kB/s", on="host1").ok()
        nodes.command(command, "--here", on="host1").ok()
        send_signal([own], signal.SIGSTOP)
    with stalled(own):
        assert states(job) == ["active", "active", "spare"]
    finish_chatter(ferry, job)


def test_a_rank_that_has_moved_has_its_new_process_though_the_destinations_relay_is_slow(ferry: Ferry) -> None:
    holds = HoldPoints(ferry)
    job = ferry.start("--local", 32, "--spares", 31, "-n", 1, CHATTER, env=holds.environment).wait_running()
    relay = agents(job)[3]  # the parent of local31
    holds.arm("destination.resume")
    move = ferry.spawn(FERRY, "move", 0, "--to", "local31")
    holds.wait("destination.resume")
    with stalled(relay):
        holds.release("destination.resume")
        move.wait().ok()
        rank = job.rank(0)
    assert (rank["node"], rank["epoch"], rank["state"]) == ("local31", 1, "running")
    assert rank["pid"] in family_of(agents(job)[31])
    finish_chatter(ferry, job)


def test_the_history_waits_for_a_slow_node(ferry: Ferry) -> None:
    job = ferry.start("--local", 3, "--spares", 1, "-n", 2, CHATTER).wait_running()
    source = agents(job)[1]
    job.move([1], "local2")
    with stalled(source):
        history = job.ferry("history", "--json").ok().stdout
    assert [move["outcome"] for move in json.loads(history)["moves"]] == ["committed"]
    finish_chatter(ferry, job)
