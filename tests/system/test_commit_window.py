"""A new process is killed after the destination's last look at it, in moves that say `Committed` before it runs."""

import signal

import pytest

from harness import FERRY
from harness.own_disks import hosts  # noqa: F401
from harness.processes import family_of, send_signal
from harness.steps import Steps
from test_fault_matrix_of_groups import DESTINATION, PROGRAM, SOURCE, kill_new_process
from test_locks import FLOCK, Locker


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="commit-window: the source has already been told to give up its copy")
def test_the_death_of_a_lock_holders_new_process_costs_only_the_move(ferry):
    ranks = Locker(ferry)
    ranks.must(0, FLOCK)
    agent = ranks.job.node("local3")["pid"]
    command = ranks.hold_move("destination.resume")
    send_signal(set(family_of(agent)) - {agent}, signal.SIGKILL)
    ranks.holds.release("destination.resume")
    command.wait()
    ranks.check_lock_still_works()


def test_limit_the_death_of_a_companions_new_process_stops_the_job(ferry, hosts):
    """The other may already run, so the old copies cannot both resume."""
    steps = Steps(ferry, hosts, *PROGRAM, ranks=2)
    steps.begin_next()
    hosts.holds.arm("destination.resume")
    drain = ferry.spawn(FERRY, "drain", SOURCE, "--to", DESTINATION, inside=steps.job.inside)
    kill_new_process(hosts, steps.job, hosts.holds.wait("destination.resume")["rank"])
    hosts.holds.release("destination.resume")
    drain.wait()
    run = steps.job.wait()
    assert run.status == 125 and "new process was killed" in run.stderr, run.stderr
