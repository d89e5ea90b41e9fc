"""What else may happen while a rank's exclusive lock is shared or free, or while the rank waits for a reader of its file."""

import fcntl
import signal
import subprocess
import time

import pytest

from harness import FERRY, HoldPoints
from harness.processes import send_signal
from harness.scripted_ranks import ScriptedRanks
from test_locks import BUSY, FLOCK, LOCKF, OPEN, RANGE, WRITE_ONLY_LOCKF, Locker

NODE_TIMEOUT = 8


@pytest.fixture
def ranks(ferry):
    return Locker(ferry, "--node-timeout", NODE_TIMEOUT)


def can_read(path, seconds=0):
    return subprocess.call(["flock", "--shared", "--wait", str(seconds), path, "true"]) == 0


def test_the_source_and_root_is_lost_while_a_reader_is_waited_for(ranks):
    ranks.must(0, FLOCK)
    ranks.open_gap()
    with ranks.data.open() as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        ranks.resume_destination()
        time.sleep(1)
        ranks.job.kill_node("local0")
        time.sleep(2 * NODE_TIMEOUT)
    ranks.check_lock_still_works()


def test_a_reader_that_holds_one_file_and_waits_for_another_gets_it(ranks):
    other = ranks.data.with_name("other")
    ranks.must(0, FLOCK + "; other = open('other', 'w'); fcntl.flock(other, fcntl.LOCK_EX)")
    command = ranks.open_gap()
    with other.open() as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        ranks.resume_destination()
        time.sleep(3)  # for the rank to take its first lock
        assert can_read(ranks.data, seconds=60), "each waits for the other"
    command.wait()
    ranks.must(0, "pass")
    assert not can_read(other)
    ranks.check_lock_still_works()


def test_the_word_of_the_release_is_lost_and_a_reader_is_waited_for(ferry, cluster):
    holds = HoldPoints(ferry)
    hosts = cluster(3, agent_env=holds.environment)
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *words: hosts.start("-n", 2, "--spares", 1, "--node-timeout", NODE_TIMEOUT, *words))
    ranks.must(1, FLOCK)
    holds.arm("source.resume")
    ferry.spawn(FERRY, "move", 1, "--to", "host2", inside=ranks.job.inside)
    holds.wait("source.resume")
    hosts.pause("host2")
    hosts.network.cut(["host1"], ["host2"])
    holds.release("source.resume")
    with (ferry.directory / "data").open() as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        time.sleep(0.5)
        hosts.network.reset_connections("host1")
        hosts.network.heal()
        hosts.resume("host2")
        time.sleep(4 * NODE_TIMEOUT)
    assert ranks.job.is_running(), ranks.job.stderr
    assert ranks.run(0, FLOCK) == BUSY
    ranks.finish()


def test_a_process_that_may_only_read_cannot_take_the_lock_exclusively(ranks):
    ranks.must(0, FLOCK)
    command = ranks.open_gap()
    with ranks.data.open() as file, pytest.raises(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert ranks.close_gap(command)["outcome"] == "committed"
    ranks.check_lock_still_works()


def test_a_reader_that_waits_for_another_ranks_lock_stops_the_job_at_the_deadline(ferry):
    """Without a move the reader would get neither lock. With one, it and the job would wait for each other for good."""
    ranks = Locker(ferry, "--node-timeout", 4)
    ranks.must(0, FLOCK)
    ranks.must(1, FLOCK.replace("data", "other"))
    ranks.open_gap()
    with ranks.data.open() as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        ranks.resume_destination()
        order = ranks.begin(0, "pass")
        assert can_read(ranks.data.with_name("other"), seconds=120), "the job has not ended"
        run = ranks.job.wait()
    assert run.status == 125 and not ranks.is_done(order)
    assert f"took a read lock on {ranks.data}" in run.stderr and "has kept it for 40 s" in run.stderr


@pytest.mark.parametrize("held, is_refused", [(FLOCK, True), (WRITE_ONLY_LOCKF, True), (LOCKF, False)],
                         ids=["flock", "write-only", "lockf"])
def test_a_lock_that_can_be_free_does_not_move_while_an_outsider_has_its_file_open(ferry, ranks, held, is_refused):
    ranks.must(0, held)
    ranks.must(1, OPEN)
    outsider = ferry.spawn("sh", "-c", "exec 3<data; echo opened; exec sleep infinity")
    outsider.wait_for_output("opened")
    move = ranks.job.ferry("move", 0, "--to", "local3", "--timeout", 5)
    assert move.status == is_refused, move.stderr
    assert (f"which process {outsider.pid} outside the job has open" in move.stderr) == is_refused
    send_signal([outsider.pid], signal.SIGKILL)
    outsider.wait()
    ranks.job.move([0], "local4")
    ranks.finish()


STRANGER = """
import fcntl, os, sys
file = open("data", "a+")
print("tries", flush=True)
while not os.path.exists("enough"):
    for _ in range(100):
        try:
            getattr(fcntl, sys.argv[1])(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            sys.exit("it got the lock")
        except BlockingIOError:
            pass
"""


@pytest.mark.parametrize("held, call", [
    (FLOCK.replace("a+", "a"), "flock"),
    (LOCKF, "lockf"),
    (OPEN + f"fcntl.fcntl(file, fcntl.F_OFD_SETLK, {RANGE})", "lockf"),
], ids=["flock", "lockf", "ofd"])
def test_no_stranger_gets_the_lock_exclusively_while_it_changes_hosts(ferry, held, call):
    ranks = Locker(ferry, "--node-timeout", NODE_TIMEOUT, *["--accept", "lock-gap"] * (call == "flock"))
    ranks.must(0, held)
    stranger = ferry.spawn("/usr/bin/python3", "-c", STRANGER, call)
    stranger.wait_for_output("tries")
    ranks.close_gap(ranks.open_gap())
    for turn in range(6):
        ranks.job.move([0], f"local{4 - turn % 2}")
    (ferry.directory / "enough").touch()
    stranger.wait().ok()
    ranks.finish()


def test_limit_a_stranger_can_take_a_shared_lock_in_the_gap(ranks):
    ranks.must(0, FLOCK)
    command = ranks.open_gap()
    assert can_read(ranks.data)
    ranks.close_gap(command)
    assert not can_read(ranks.data)
    ranks.finish()


def test_limit_a_stranger_can_take_the_posix_lock_of_a_write_only_descriptor_in_the_gap(ranks):
    ranks.must(0, WRITE_ONLY_LOCKF)
    command = ranks.open_gap()
    with ranks.data.open("a") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    ranks.close_gap(command)
    assert ranks.run(1, LOCKF) == BUSY
    ranks.finish()
