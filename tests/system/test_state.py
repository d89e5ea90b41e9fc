"""Each kind of process state survives moves. The programs in tests/programs/state check it."""

import itertools
import os

import pytest

from harness import SOURCE, HoldPoints, program, wait_until
from harness.processes import of_those_left, threads_of

MOVES_FOR_EACH_REQUEST = 2
PROGRAMS = sorted(path.stem for path in (SOURCE / "tests/programs/state").glob("*.c"))
CHECKED_FROM_OUTSIDE = {"input", "output", "redirected_output"}


class MovedProgram:
    """A job of one rank, which is sent round the nodes whenever it asks."""

    def __init__(self, ferry, name, cluster=None, **options):
        self.request = ferry.root / "move-request"
        options["env"] = {"MOVE_REQUEST": str(self.request), **options.get("env", {})}
        self.ferry, self.program = ferry, program(f"state/{name}")
        arguments = ["-n", 1, "--spares", 2, self.program]
        if cluster:
            self.job = cluster.start(*arguments, **options)
        else:
            self.job = ferry.start("--local", 3, "-x", "TMPDIR=", *arguments, **options)
        self.route = itertools.cycle(f"{'host' if cluster else 'local'}{i}" for i in (1, 2, 0))

    def asks(self):
        wait_until(lambda: self.request.exists() or not self.job.is_running(), "a request to move")
        return self.request.exists() and self.job.wait_running()

    def try_move(self):
        return self.job.ferry("move", "--json", 0, "--to", next(self.route))

    def finish(self):
        moves = 0
        while self.asks():
            for _ in range(MOVES_FOR_EACH_REQUEST):
                moved = self.try_move()
                assert moved.status == 0, f"{moved}\n{self.job.stderr[-2000:]}"
                moves += moved.json()["moves"][0]["outcome"] == "committed"
            self.request.unlink()
        finished = self.job.wait().ok()
        if moves == 0 and "skipped: " in finished.stderr:
            alone = self.ferry.execute(self.program, inside=self.job.inside)
            assert "skipped: " in alone.stderr, f"only under ferry: {finished.stderr}"
            pytest.skip(finished.stderr.partition("skipped: ")[2].splitlines()[0])
        assert moves >= MOVES_FOR_EACH_REQUEST and "passed\n" in finished.stderr
        return finished


@pytest.mark.parametrize("name", [name for name in PROGRAMS if name not in CHECKED_FROM_OUTSIDE])
def test_state_survives(ferry, name):
    MovedProgram(ferry, name).finish()


@pytest.mark.parametrize("stop", ["dry run", "aborted move", "pre-copy"])
@pytest.mark.parametrize("in_quick_succession", [False, True])
def test_blocking_calls_outlast_every_kind_of_stop(ferry, stop, in_quick_succession):
    holds = HoldPoints(ferry)
    # A freeze stops a rank that holds a file lock several times.
    lock = {"LOCK_FILE": "lock"} if in_quick_succession else {}
    moved = MovedProgram(ferry, "stopped_calls", env=holds.environment | lock)
    assert moved.asks()
    if stop == "dry run":
        moved.job.ferry("drain", "--dry-run", "local0").ok()
    elif stop == "pre-copy":
        moved.job.ferry("move", 0, "--method", stop, "--to", next(moved.route)).ok()
    else:
        holds.arm("destination.commit")
        order = ferry.spawn(ferry.program, "move", 0, "--to", "local1")
        holds.wait("destination.commit")
        moved.job.ferry("cancel", "local0").ok()
        assert order.wait().status == 1
        holds.release("destination.commit")
    moved.request.unlink()
    assert "passed\n" in moved.job.wait().ok().stderr


def test_memory_survives_where_writes_cannot_be_tracked(ferry):
    MovedProgram(ferry, "memory_churn", env={"FERRY_NO_WRITE_TRACKING": "1"}).finish()


def test_output_loses_repeats_and_reorders_nothing(ferry):
    finished = MovedProgram(ferry, "output").finish()
    *lines, total = finished.stdout.splitlines()
    assert lines == [f"line {number}" for number in range(int(total.split()[0]))]
    assert finished.stderr.splitlines()[:len(lines) + 1] == [*lines, "passed"]


def test_input_follows_rank_0(ferry):
    text = "".join(f"{number}\n" for number in range(200_000))
    (ferry.root / "input").write_text(text)
    with (ferry.root / "input").open() as stdin:
        assert MovedProgram(ferry, "input", stdin=stdin).finish().stdout == text


def test_redirected_output_stays_redirected(ferry):
    assert MovedProgram(ferry, "redirected_output").finish().stdout == "before\nbetween\nafter\n"


@pytest.fixture
def strangers(ferry, cluster):
    """Three hosts with different names and uptimes, each with a working directory of its own."""
    hosts = cluster(3, wrappers={
        name: ["unshare", "--time", f"--monotonic={seconds}", f"--boottime={seconds}"]
        for name, seconds in (("host0", 2_000_000), ("host2", 1_000_000))})
    for name in hosts.names:
        hosts.network.make_private(name, ferry.directory)
    return hosts


@pytest.mark.parametrize("name", [
    "clocks", "identity", "posix_timers", "timed_waits", "timerfd",
    "closed_files", "file_ids", "file_locks", "growing_file", "mapped_files", "open_files", "scratch_directory",
    "file_times", "nameless_file", "own_directories", "unlinked_files"])
def test_state_survives_between_hosts_that_share_nothing(ferry, strangers, name):
    MovedProgram(ferry, name, strangers).finish()


def test_a_listing_does_not_go_on_in_another_directory_of_the_same_number(ferry, strangers):
    moved = MovedProgram(ferry, "listing", strangers)
    assert moved.asks()
    assert "it is listing" in moved.try_move().json()["moves"][0]["reason"]
    moved.request.unlink()
    moved.job.wait().ok()


def test_file_of_someone_else_at_the_destination_is_left_alone(ferry, strangers):
    theirs = ferry.directory / "digits"
    destination = strangers.network.hosts["host1"]
    destination.shell(f"echo theirs > {theirs}; chmod 666 {theirs}")
    moved = MovedProgram(ferry, "open_files", strangers)
    assert moved.asks()
    moved.try_move().ok()
    assert destination.shell(f"cat {theirs}") == "theirs\n"
    moved.route = itertools.cycle(["host2", "host0"])
    moved.finish()
    assert destination.shell(f"cat {theirs}") == "theirs\n"


def test_a_policy_that_came_from_the_agent_stays_behind(ferry, cluster):
    hosts = cluster(3)
    for name, policy in ("host0", os.SCHED_BATCH | os.SCHED_RESET_ON_FORK), ("host1", os.SCHED_IDLE):
        of_those_left(lambda thread: os.sched_setscheduler(thread, policy, os.sched_param(0)),
                      threads_of(hosts.agents[name].pid))
    MovedProgram(ferry, "identity", hosts).finish()
