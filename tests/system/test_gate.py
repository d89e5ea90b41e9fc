"""Ranks that try to see that a drain in waves has parted them. Each node has a disk of its own."""

import re
import signal
from datetime import datetime
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, wait_until
from harness.own_disks import PARTED, OwnDisks
from harness.processes import send_signal

RANKS = 4
FIRST_TO_LEAVE = RANKS - 1
FILE_CLOCK_TICK = 0.02


class Mates:
    def __init__(self, ferry, *before_program, program="mates.py", hosts=None):
        self.ferry, self.hosts = ferry, hosts or ferry.own(OwnDisks(ferry, 3, slots=RANKS))
        script = ferry.root / program
        script.write_text((SOURCE / "tests/programs/moves" / program).read_text())
        self.job = self.hosts.start("-n", RANKS, "--spares", 2, "--no-spread", "--bind-to", "none", *before_program,
                                    "/usr/bin/python3", "-m", "mpi4py", script, ferry.root).wait_running()
        self.job.wait_for(lambda: self.step() > 0, "the first step")

    def step(self):
        progress = self.ferry.root / "step.0"
        return int(progress.read_text()) if progress.exists() else -1

    def wait_for_steps(self):
        enough = self.step() + 5
        self.job.wait_for(lambda: self.step() > enough, "more steps")

    def log(self):
        return "".join(path.read_text() for path in self.ferry.home.glob("logs/host*"))

    def part(self, source, destination, *options):
        """Returns the drain, with one rank at the destination and the second wave held before its flush."""
        holds = self.hosts.holds
        holds.arm("source.commit")
        drain = self.ferry.spawn(FERRY, "drain", source, "--to", destination, "--method", "waves", "--json", *options,
                                 inside=self.hosts.network.inside("head"))
        holds.wait("source.commit")
        holds.arm("source.flush")
        holds.release("source.commit")
        holds.wait("source.flush")
        self.job.wait_for(lambda: self.nodes() == [source] * (RANKS - 1) + [destination], "the first wave")
        return drain

    def go_on(self, drain):
        self.hosts.holds.release("source.flush")
        return drain.wait()

    def nodes(self):
        return [rank["node"] for rank in self.job.status()["ranks"]]

    def use_local_files(self, writer, reader):
        draft = self.ferry.root / "order"
        draft.write_text(f"{writer} {reader}")
        draft.rename(self.ferry.root / "use")

    def run_in_all(self, code):
        """For in_step.py. Returns when the ranks have the code."""
        draft, order = self.ferry.root / "order", self.ferry.root / "code"
        draft.write_text(code)
        draft.rename(order)
        self.job.wait_for(lambda: not order.exists(), "the ranks to take the code")

    def wait_for_open_gates(self):
        for rank in self.job.status()["ranks"]:
            status = Path(f"/proc/{rank['pid']}/status")
            wait_until(lambda status=status: "TracerPid:\t0\n" in status.read_text(), "the gate to come off")

    def finish(self, uses):
        self.job.wait_for_output("found all", uses)
        self.wait_for_steps()
        self.wait_for_open_gates()
        (self.ferry.root / "stop").touch()
        self.job.wait().ok()
        steps = [str(step) for step in range(self.step() + 1)]
        for rank in range(RANKS):
            assert self.hosts.shell("host0", f"cat log.{rank}").split() == steps


def test_logs_and_shared_files_pass_and_do_not_end_the_waves(ferry, namespaces):
    mates = Mates(ferry, "sh", "-c", '"$@" | cat', "sh")
    for uses, (source, destination) in enumerate([("host0", "host1"), ("host1", "host2")], 1):
        drain = mates.part(source, destination)
        mates.wait_for_steps()
        mates.go_on(drain).ok()
        mates.wait_for_open_gates()
        assert "the gate holds" not in mates.log()
        mates.use_local_files(0, FIRST_TO_LEAVE)
        mates.job.wait_for_output("found all", uses)
    mates.finish(2)


@pytest.mark.parametrize("writer, reader", [(0, FIRST_TO_LEAVE), (FIRST_TO_LEAVE, 0)],
                         ids=["at the source", "at the destination"])
def test_a_rank_that_uses_a_local_file_waits_until_its_group_is_together(ferry, namespaces, writer, reader):
    mates = Mates(ferry)
    drain = mates.part("host0", "host1")
    mates.use_local_files(writer, reader)
    mates.job.wait_for(lambda: "the gate holds" in mates.log(), "the gate to hold a call")
    mates.go_on(drain).ok()
    assert mates.nodes() == ["host1"] * RANKS
    mates.finish(1)


WALK_A_TREE = """
libc.fts_open.restype = libc.fts_read.restype = ctypes.c_void_p
walk = ctypes.c_void_p(libc.fts_open((ctypes.c_char_p * 2)(b".", None), 0x14, None))
while libc.fts_read(walk): pass
libc.fts_close(walk)"""
LEND_MEMORY = """
window = MPI.Win.Allocate(4096, 1, comm=world)
window.Fence(); window.Put(b"ab", (rank + 1) % world.size); window.Fence(); window.Free()
os.listdir()"""


@pytest.mark.parametrize("code", [WALK_A_TREE, LEND_MEMORY, ""], ids=["fts", "window", "exit"])
def test_ranks_that_are_held_on_both_nodes_come_together(ferry, namespaces, code):
    mates = Mates(ferry, program="in_step.py")
    drain = mates.part("host0", "host1")
    mates.run_in_all(code + "\nsys.exit()")
    mates.job.wait_for(lambda: mates.log().count("the gate holds") >= RANKS, "each rank to be held")
    mates.go_on(drain)
    mates.job.wait().ok()
    assert "come back" not in mates.log()
    assert len({mates.hosts.shell("host0", f"cat log.{rank}") for rank in range(RANKS)}) == 1


TAKE_ONE_SIGSYS = """
assert signal.sigpending() == {signal.SIGSYS} and not handled
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGSYS]); os.getppid()
assert signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSYS]) == set()
assert handled == [signal.SIGSYS] and not signal.sigpending()
handled.clear()
"""
SEND_SIGSYS = "os.kill(os.getpid(), signal.SIGSYS)\n"


def test_a_blocked_sigsys_stays_pending_until_the_program_takes_it(ferry, namespaces):
    """The gate holds `kill`, so while it is closed the signal comes from outside."""
    mates = Mates(ferry, "env", "--block-signal=SYS", program="in_step.py")
    mates.run_in_all("import signal; handled = []\n"
                     "signal.signal(signal.SIGSYS, lambda number, _: handled.append(number))\n" + SEND_SIGSYS)
    mates.wait_for_steps()
    drain = mates.part("host0", "host1")
    mates.run_in_all(TAKE_ONE_SIGSYS)
    mates.wait_for_steps()
    send_signal([rank["pid"] for rank in mates.job.status()["ranks"]], signal.SIGSYS)
    mates.wait_for_steps()
    mates.go_on(drain).ok()
    assert "the gate holds" not in mates.log()
    mates.run_in_all(TAKE_ONE_SIGSYS + "sys.exit()")
    mates.job.wait().ok()


HANDLE_SIGUSR1 = """
import select, signal
taken, notes = os.pipe2(os.O_NONBLOCK)
signal.signal(signal.SIGUSR1, lambda *_: None); signal.set_wakeup_fd(notes)"""
# The thread raises the library's count of its locks, which it finds by GuestState's own_locks.
WAIT_WITHIN_A_LOCK = """
libc.pthread_self.restype = ctypes.c_uint64
distance = ctypes.c_int64.from_address(0x2000_2040_0000 + 32).value
locks = (ctypes.c_uint32 * 2).from_address(libc.pthread_self() + distance)
locks[0] += 1
for count in range(3):
    print("locked", flush=True)
    while not locks[1]: pass
    locks[1] = 0
assert not select.select([taken], [], [], 0)[0]
locks[0] -= 1
os.getppid()
assert os.read(taken, 9) == bytes([signal.SIGUSR1] * 3)
print("handled", flush=True)
"""


def test_a_signal_waits_until_its_thread_has_left_the_librarys_lock(ferry, namespaces):
    mates = Mates(ferry, program="in_step.py")
    mates.run_in_all(HANDLE_SIGUSR1)
    mates.wait_for_steps()
    drain = mates.part("host0", "host1")
    mates.run_in_all(WAIT_WITHIN_A_LOCK)
    for count in range(1, 4):
        mates.job.wait_for_output("locked", count * RANKS)
        send_signal([rank["pid"] for rank in mates.job.status()["ranks"]], signal.SIGUSR1)
    mates.job.wait_for_output("handled", RANKS)
    mates.go_on(drain).ok()
    assert "the gate holds" not in mates.log()
    mates.run_in_all("sys.exit()")
    mates.job.wait().ok()


def test_without_the_gate_the_same_ranks_see_their_parting(ferry, namespaces):
    mates = Mates(ferry)
    mates.job.ferry("move", FIRST_TO_LEAVE, "--to", "host1", *PARTED).ok()
    mates.use_local_files(0, FIRST_TO_LEAVE)
    wait_until(lambda: "AssertionError" in mates.job.stderr, "the reader to miss the file")
    assert mates.job.wait().status != 0


def test_ranks_with_one_log_move_with_one_commit(ferry, namespaces):
    mates = Mates(ferry, "sh", "-c", 'exec "$@" 8>> common', "sh")
    drain = mates.job.ferry("drain", "host0", "--to", "host1", "--method", "waves").ok()
    assert "/common, which rank" in drain.stdout + drain.stderr
    assert mates.nodes() == ["host1"] * RANKS
    mates.use_local_files(0, FIRST_TO_LEAVE)
    mates.finish(1)


@pytest.mark.parametrize("route", [("host0", "host1"), ("host0", "host1", "host2")], ids=["first node", "store"])
def test_a_rank_that_comes_back_finds_its_mates_files_and_they_find_its_log(ferry, namespaces, route):
    mates = Mates(ferry)
    for host in route:  # these files do not travel
        mates.hosts.shell(host, f"chown root .; chmod 1777 .; touch theirs {host}; chown 1234 theirs {host}")
    source, destination = route[-2:]
    if source != "host0":
        mates.job.drain("host0", "--to", source)
    drain = mates.part(source, destination)
    mates.wait_for_steps()
    mates.use_local_files(FIRST_TO_LEAVE, 0)
    mates.job.wait_for(lambda: "the gate holds" in mates.log(), "the gate to hold a call")
    mates.job.ferry("drain", destination, "--no-wait", "--to", source, "--timeout", 0.001)
    assert mates.go_on(drain).status == 1
    assert mates.nodes() == [source] * RANKS
    mates.finish(1)


@pytest.mark.parametrize("victim", ["host0", "host1"])
def test_no_held_call_is_made_before_the_jobs_end_and_no_rank_stays_when_an_agent_dies(ferry, namespaces, victim):
    mates = Mates(ferry, "--node-timeout", 10)
    mates.part("host0", "host1")
    mates.use_local_files(0, FIRST_TO_LEAVE)
    mates.job.wait_for(lambda: "the gate holds" in mates.log(), "the gate to hold a call")
    mates.hosts.agents[victim].process.kill()
    mates.hosts.holds.release("source.flush")
    assert mates.job.wait().status == 125
    wait_until(lambda: not mates.hosts.guests(), "all but the agents to end")
    assert not mates.hosts.shell("host0", "find . -name read -o -name socket")
    assert not mates.hosts.shell("host1", "find . -name read -o -name socket -o -name note")
    if "note" in mates.hosts.shell("host0", "ls").split():
        ended = re.search(r"(\S+) host0\S* warning: drain: the job is ending", mates.log())[1]
        made = float(mates.hosts.shell("host0", "stat -c %.3Y note"))
        assert made > datetime.fromisoformat(ended).timestamp() - FILE_CLOCK_TICK


SAVE_AT_SIGTERM = """
import signal
def save(*_):
    with open(f"restart.{rank}", "w") as restart: restart.write("saved")
    os.rename(f"restart.{rank}", "renamed") if rank % 2 else os.remove(f"restart.{rank}")
    time.sleep(9)
signal.signal(signal.SIGTERM, save)"""


def test_after_a_stop_the_ranks_of_both_nodes_write_files_but_rename_and_remove_none(ferry, namespaces):
    mates = Mates(ferry, program="in_step.py")
    mates.run_in_all(SAVE_AT_SIGTERM + "\nprint('waits', flush=True); time.sleep(999)")
    mates.job.wait_for_output("waits", RANKS)
    mates.part("host0", "host1")
    stop = ferry.spawn(FERRY, "stop", inside=mates.hosts.network.inside("head"))
    wait_until(lambda: "drain: the job is ending" in mates.log(), "the stop to arrive")
    mates.hosts.holds.release("source.flush")
    stop.wait().ok()
    assert mates.job.wait().status == 143
    assert mates.hosts.shell("host0", "cat restart.?") == "saved" * RANKS


# A pipe in packet mode passes the gate, and refuses every move.
MAKE_OBSTACLE = "pipe = os.pipe2(os.O_DIRECT)"


def test_the_rest_follows_after_the_way_back_has_failed_too(ferry, namespaces):
    mates = Mates(ferry, program="in_step.py")
    drain = mates.part("host0", "host1")
    mates.run_in_all(MAKE_OBSTACLE)
    mates.wait_for_steps()
    mates.hosts.holds.release("source.flush")
    mates.job.wait_for(lambda: "the way back has failed" in mates.log(), "both ways to fail")
    mates.run_in_all(f"if rank != {FIRST_TO_LEAVE}: os.close(pipe[0]); os.close(pipe[1])")
    drain.wait().ok()
    assert mates.nodes() == ["host1"] * RANKS
    mates.run_in_all("sys.exit()")
    mates.job.wait().ok()
    assert len({mates.hosts.shell("host0", f"cat log.{rank}") for rank in range(RANKS)}) == 1
