"""While a rank's exclusive lock changes hosts, no other rank gets it, whatever else goes wrong."""

import fcntl
import signal
import time
from pathlib import Path

import pytest

from harness import FERRY, HoldPoints, wait_until
from harness.processes import family_of, of_those_left, send_signal
from harness.scripted_ranks import ScriptedRanks

OPEN = "file = open('data', 'a+'); "
FLOCK = OPEN + "fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)"
LOCKF = OPEN + "fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 8)"
RANGE = "struct.pack('hhqqq', fcntl.F_WRLCK, 0, 0, 8, 0)"
WRITE_ONLY_LOCKF = LOCKF.replace("a+", "a")  # which cannot become a shared lock
SQLITE = "file = sqlite3.connect('data', timeout=0); file.execute('begin immediate')"
BUSY = "BlockingIOError"

# What rank 0 holds, what rank 1 tries, and what rank 1 must get.
ATTEMPTS = [
    (FLOCK, FLOCK, BUSY),
    (FLOCK, FLOCK.replace("LOCK_EX", "LOCK_SH"), BUSY),
    (FLOCK, "result = subprocess.call(['flock', '-n', 'data', 'true'])", "1"),
    (LOCKF, LOCKF, BUSY),
    (LOCKF, OPEN + "os.lockf(file.fileno(), os.F_TLOCK, 0)", BUSY),
    (LOCKF, OPEN + f"fcntl.fcntl(file, fcntl.F_OFD_SETLK, {RANGE})", BUSY),
    (LOCKF, OPEN + f"result = fcntl.fcntl(file, fcntl.F_GETLK, {RANGE})[0]", str(fcntl.F_WRLCK)),
    (SQLITE, SQLITE, "OperationalError"),
]


def pause(pid):
    send_signal([pid], signal.SIGSTOP)
    threads = Path(f"/proc/{pid}/task")
    wait_until(lambda: all("\tT " in status for status in of_those_left(Path.read_text, threads.glob("*/status"))),
               "the agent to stop")


def is_at_rest(pid):
    states = of_those_left(Path.read_text, (Path(f"/proc/{member}/status") for member in family_of(pid)))
    return not any("\tR " in state or "\tD " in state for state in states)


class Locker(ScriptedRanks):
    """Ranks 0, 1 and 2 on local0, local1 and local2, and two spares."""

    def __init__(self, ferry, *options):
        self.ferry, self.holds, self.data = ferry, HoldPoints(ferry), ferry.directory / "data"
        super().__init__(
            ferry.make_directory(ferry.root / "orders"),
            lambda *words: ferry.start("-n", 3, "--local", 5, "--spares", 2, *options, *words,
                                       env=self.holds.environment))

    def locks(self):
        return Path("/proc/locks").read_text().splitlines()

    def is_free(self):
        status = self.data.stat()
        return not any("WRITE" in line and f":{status.st_ino} " in line for line in self.locks())

    def hold_move(self, point, to="local3"):
        self.holds.arm(point)
        command = self.ferry.spawn(FERRY, "move", 0, "--to", to, "--json")
        self.holds.wait(point)
        return command

    def open_gap(self, to="local3"):
        """Pauses the destination after its commit, and lets the source downgrade or release the lock."""
        self._destination = self.job.node(to)["pid"]
        command = self.hold_move("source.resume", to)
        pause(self._destination)
        wait_until(lambda: is_at_rest(self._destination), "the new process to end its last try for the lock")
        self.holds.release("source.resume")
        wait_until(self.is_free, "the source to release the lock")
        return command

    def resume_destination(self):
        send_signal([self._destination], signal.SIGCONT)

    def close_gap(self, command):
        self.resume_destination()
        return command.wait().ok().json()["moves"][-1]

    def try_lock(self, rank, statements=FLOCK):
        """Returns when the call has ended, or waits at the rank's gate."""
        order = self.begin(rank, statements)
        inode = self.data.stat().st_ino
        wait_until(lambda: self.is_done(order) or any(
            "->" in line and line.endswith(f" {inode} {inode}") for line in self.locks()),
            "the lock call")
        return order

    def wait_for_abort(self, reason):
        wait_until(lambda: reason in self.job.ferry("history").stdout, f"the reason '{reason}'")

    def check_lock_still_works(self):
        assert self.run(1, FLOCK) == BUSY
        self.must(0, "file.close()")
        self.must(1, FLOCK)
        self.finish()


@pytest.fixture
def ranks(ferry):
    return Locker(ferry)


def test_no_kind_of_lock_call_finds_the_lock_free(ranks):
    for turn, (holding, attempt, expected) in enumerate(ATTEMPTS):
        ranks.must(0, holding)
        command = ranks.open_gap(f"local{3 + turn % 2}")
        order = ranks.try_lock(1, attempt)
        ranks.close_gap(command)
        assert ranks.result_of(order) == expected, attempt
        ranks.must(0, "file.close()")
    ranks.finish()


def test_other_files_can_be_locked_in_the_gap(ranks):
    ranks.must(0, FLOCK)
    command = ranks.open_gap()
    ranks.must(1, FLOCK.replace("data", "other"))
    ranks.close_gap(command)
    ranks.check_lock_still_works()


def test_ranks_that_move_in_the_gap_stay_fenced(ranks):
    ranks.must(0, FLOCK)
    command = ranks.open_gap()
    waiting = ranks.try_lock(1)
    ranks.job.move([1], "local4")
    ranks.job.move([2], "local1")
    later = ranks.try_lock(2)
    ranks.close_gap(command)
    assert (ranks.result_of(waiting), ranks.result_of(later)) == (BUSY, BUSY)
    ranks.check_lock_still_works()


def test_holders_of_different_parts_move_together(ranks):
    for rank in range(3):
        ranks.must(rank, OPEN + f"fcntl.lockf(file, fcntl.LOCK_EX, 8, {8 * rank})")
    for turn in range(1, 4):
        commands = [ranks.ferry.spawn(FERRY, "move", rank, "--to", f"local{(rank + 2 * turn) % 5}")
                    for rank in (0, 1)]
        for command in commands:
            command.wait().ok()
    assert ranks.run(2, "fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 8)") == BUSY
    ranks.finish()


def test_fence_outlasts_its_source_and_is_then_lifted(ranks):
    ranks.must(0, FLOCK)
    ranks.open_gap()
    ranks.job.kill_node("local0")
    order = ranks.try_lock(1)
    ranks.resume_destination()
    assert ranks.result_of(order) == BUSY
    ranks.check_lock_still_works()


def test_fence_is_lifted_when_the_destination_dies_before_the_commit(ranks):
    ranks.must(0, FLOCK)
    command = ranks.hold_move("destination.commit")
    order = ranks.try_lock(1)
    ranks.job.kill_node("local3")
    assert command.wait().status == 1
    assert ranks.result_of(order) == BUSY
    ranks.check_lock_still_works()


def test_lock_stays_while_another_ranks_agent_is_paused(ranks):
    ranks.must(0, FLOCK)
    agent = ranks.job.node("local2")["pid"]
    command = ranks.hold_move("source.freeze")
    pause(agent)
    ranks.holds.release("source.freeze")
    ranks.wait_for_abort("rank 2 is kept from it")
    send_signal([agent], signal.SIGCONT)
    assert command.wait().ok().json()["moves"][0]["outcome"] == "aborted"
    assert ranks.run(2, FLOCK) == BUSY
    ranks.check_lock_still_works()


def test_rank_that_waits_in_the_kernel_holds_the_move_back(ranks):
    """On one machine the freeze would see the waiter, which must therefore come after that."""
    ranks.must(0, FLOCK)
    agent, inode = ranks.job.node("local1")["pid"], ranks.data.stat().st_ino
    ranks.holds.arm("source.copy")
    command = ranks.hold_move("source.freeze")
    pause(agent)
    ranks.holds.release("source.freeze")
    ranks.holds.wait("source.copy")
    waiting = ranks.begin(1, OPEN + "fcntl.flock(file, fcntl.LOCK_EX)")
    wait_until(lambda: any("->" in line and f":{inode} " in line for line in ranks.locks()),
               "rank 1 to wait")
    send_signal([agent], signal.SIGCONT)
    ranks.holds.release("source.copy")
    ranks.wait_for_abort("rank 1 waits for a lock")
    assert not ranks.is_done(waiting)
    ranks.must(0, "file.close()")
    assert ranks.result_of(waiting) == "None"
    command.wait().ok()
    ranks.finish()


def test_process_outside_the_job_that_takes_the_lock_stops_the_job(ranks):
    ranks.must(0, WRITE_ONLY_LOCKF)
    ranks.open_gap()
    with ranks.data.open("a") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        ranks.resume_destination()
        run = ranks.job.wait()
    assert run.status == 125 and f"outside the job took the lock on {ranks.data}" in run.stderr


@pytest.mark.parametrize("held, lock", [(FLOCK, fcntl.flock), (LOCKF.replace("a+", "a"), fcntl.lockf)],
                         ids=["flock", "lockf"])
def test_a_reader_outside_the_job_is_waited_for_beyond_the_node_timeout(ferry, held, lock):
    ranks = Locker(ferry, "--node-timeout", 8)
    ranks.must(0, held)
    command = ranks.open_gap()
    with ranks.data.open() as file:
        lock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        ranks.resume_destination()
        order = ranks.try_lock(1, held.replace("'a'", "'a+'").replace("LOCK_EX", "LOCK_SH"))
        time.sleep(20)
        assert not ranks.is_done(order)
    assert ranks.result_of(order) == BUSY
    command.wait()
    assert ranks.job.rank(0)["node"] == "local3"
    ranks.finish()


def test_writes_without_the_lock_do_not_stop_the_job(ranks):
    ranks.must(0, FLOCK)
    command = ranks.open_gap()
    with ranks.data.open("a") as log:
        log.write("from the job script\n")
    assert "appended" in ranks.close_gap(command)["warning"]

    ranks.must(1, "log = os.open('data', os.O_WRONLY)")
    command = ranks.open_gap("local4")
    ranks.must(1, "os.write(log, b'a longer line, in place of the first')")
    assert ranks.close_gap(command)["warning"] == ""
    ranks.check_lock_still_works()
