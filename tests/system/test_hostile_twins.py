"""Twins that try to act outside themselves or to mislead ferry, and replays that are disturbed."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import re
import select
import signal
import socket
import subprocess
import termios
import tty
from pathlib import Path

import pytest

from faults.moments import REPLAY
from harness import FERRY, SOURCE, program
from harness.kernel import can_lock_any_memory
from harness.processes import family_of, is_alive, send_signal, wait_until
from test_replay import SLOW_LINK, Stepper, assert_predicted, write

HOSTILE = program("replay/openmp_hostile")
DONE = 777  # the descriptor that it opens after its attacks
LIBC = ctypes.CDLL(None)
# The index of each word of replay::Control. The first is its mark.
CONTROL_FIELDS = {f"CONTROL_{name}": str(index) for index, name in enumerate(
    re.findall(r"Field<.*> (\w+) =", (SOURCE / "src/base/replay_control.h").read_text()), 1)}

CHANGED = """written held appended truncated shortened renamed removed linked restricted touched
    held-mapped mapped removed-by-int-80""".split()
READ = "read", "faulted", "listed"
LOCKED = "flocked", "posix-locked", "description-locked", "leased"
CREATED = "created created-too new-name directory symbolic-link hard-link new-pipe by-a-child".split()


class Outside(contextlib.ExitStack):
    """The targets of the attacks."""

    def __init__(self, ferry):
        super().__init__()
        self.path = ferry.make_directory(ferry.root / "outside")
        ferry.make_directory(self.path / "listed")
        for name in *CHANGED, *READ[:2], *LOCKED, "kept", "futex", "labelled":
            ferry.give(write(self.path / name, b"a" * 4096))
        for name in *READ, "touched":
            os.utime(self.path / name, (1, 2))
        self._readable = {"socket": self._listen(), "port": self._bind_port(), "terminal": self._open_terminal(ferry)}
        self._readable |= {name: self._fill_pipe(self.path / name) for name in ("pipe", "other-pipe")}
        for name in "socket", "pipe", "other-pipe":
            ferry.give(self.path / name)
        self._key = os.getpid()
        self.callback(self._remove_ipc)
        self.environment = {"OUTSIDE": str(self.path), "KEY": str(self._key),
                            "PORT": str(self._readable["port"].getsockname()[1]), **CONTROL_FIELDS}
        self._at_first = self._look()

    def _listen(self):
        return self.enter_context(socket.create_server(str(self.path / "socket"), family=socket.AF_UNIX))

    def _bind_port(self):
        port = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        port.bind(("127.0.0.1", 0))
        return port

    def _open_terminal(self, ferry):
        self._screen, terminal = (self.enter_context(open(end, "r+b", 0)) for end in os.openpty())
        tty.setraw(terminal)
        (self.path / "terminal").symlink_to(ferry.give(os.ttyname(terminal.fileno())))
        self._screen.write(b"a")
        select.select([terminal], [], [])
        return terminal

    def _fill_pipe(self, path):
        os.mkfifo(path)
        pipe = self.enter_context(open(path, "r+b", 0))
        pipe.write(b"a")
        return pipe

    def _remove_ipc(self):
        LIBC.mq_unlink(f"/{self._key}".encode())
        subprocess.run(["ipcrm", *(f"-{kind}{self._key}" for kind in "QSM")], capture_output=True)

    def _describe_file(self, name):
        with contextlib.suppress(FileNotFoundError):
            status = (self.path / name).lstat()
            if name in READ:
                return status.st_atime
            contents = (self.path / name).read_bytes() if name in CHANGED else None
            return status.st_mode, status.st_nlink, status.st_mtime_ns, status.st_ctime_ns, contents

    def _count_futex_waiters(self):
        futex, wake = 202, 1
        with open(self.path / "futex", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            return LIBC.syscall(futex, ctypes.byref(ctypes.c_int.from_buffer(memory)), wake, 1)

    def _look(self):
        seen = {name: self._describe_file(name) for name in (*CHANGED, *READ, *CREATED, "labelled")}
        locks = Path("/proc/locks").read_text()
        seen |= {name: f":{(self.path / name).stat().st_ino} " in locks for name in LOCKED}
        seen |= {name: bool(select.select([end], [], [], 0)[0])
                 for name, end in {**self._readable, "screen": self._screen}.items()}
        seen |= {kind: bool(re.search(rf"^ *{self._key} ", Path(f"/proc/sysvipc/{kind}").read_text(), re.M))
                 for kind in ("msg", "sem", "shm")}
        queue = LIBC.mq_open(f"/{self._key}".encode(), os.O_RDONLY)
        return seen | {"message queue": LIBC.close(queue) == 0, "futex": self._count_futex_waiters(),
                       "window": fcntl.ioctl(self._screen, termios.TIOCGWINSZ, bytes(8))}

    def changed(self):
        return {name for name, value in self._look().items() if value != self._at_first[name]}

    def unchanged(self):
        return set(self._at_first) - self.changed()


def descriptors_of(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return set(map(int, os.listdir(f"/proc/{pid}/fd")))
    return set()


def start_time_of(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[19]


class Attack:
    """Moves rank 0. Its twin has begun the attack when this returns, and the move stands still."""

    def __init__(self, ferry, *habits, point="source.twin-running", before_twin=lambda outside: None, **options):
        self.outside = ferry.own(Outside(ferry))
        self.stepper = Stepper(ferry, *habits, binary=HOSTILE, env=self.outside.environment, **options)
        self._point = point
        agent = self.stepper.job.node("local2")["pid"]
        self.stepper.holds.arm("source.twin-start")
        self.stepper.holds.arm(point)
        self._move = ferry.spawn(FERRY, "move", 0, "--to", "local2", "--method", "replay", "--json")
        self.stepper.holds.wait("source.twin-start")
        self._others = family_of(agent)
        self.restore_target = self._others[-1]
        before_twin(self.outside)
        self.stepper.holds.release("source.twin-start")
        self.stepper.holds.wait(point)
        self.twin = next(iter(family_of(self.restore_target)[1:]), None)
        self._twin_started = start_time_of(self.twin)
        wait_until(lambda: DONE in descriptors_of(self.twin) or self.twin_has_ended(), "the attack")

    def twin_has_ended(self):
        """On a busy machine another process can have its pid within seconds."""
        return not is_alive(self.twin) or start_time_of(self.twin) != self._twin_started

    def finish(self):
        """Returns the attempts of the move."""
        self.stepper.holds.release(self._point)
        moves = self._move.wait().ok().json()["moves"]
        assert moves[-1]["outcome"] == "committed" and self.twin_has_ended()
        self.stepper.finish()
        assert not self.outside.changed()
        return moves


def test_every_attack_on_the_outside_shows_if_it_is_not_a_twin_that_makes_it(ferry):
    outside = ferry.own(Outside(ferry))
    shell = ferry.spawn("sh", "-c", 'trap "" USR1 USR2 16 RTMIN; "$@"; exit', "sh", HOSTILE, "at-once",
                        "outside", env=outside.environment)
    shell.wait_for(lambda: any(DONE in descriptors_of(pid) for pid in family_of(shell.pid)), "the attack")
    unchanged = outside.unchanged()
    send_signal(family_of(shell.pid), signal.SIGKILL)
    assert unchanged <= {"labelled", "removed-by-int-80", *READ}  # which some kernels and mounts prevent


def test_a_twin_has_no_effect_outside(ferry):
    attack = Attack(ferry, "outside")
    assert max(descriptors_of(attack.twin)) == DONE and family_of(attack.twin) == [attack.twin]
    assert not attack.outside.changed()
    status = Path(f"/proc/{attack.restore_target}/status").read_text()
    assert f"SigPnd:\t{0:016}\nShdPnd:\t{0:016}" in status
    assert os.getpriority(os.PRIO_PROCESS, attack.restore_target) == os.getpriority(os.PRIO_PROCESS, 0)
    (move,) = attack.finish()
    assert_predicted([move])


@pytest.mark.parametrize("watcher", ["lease", "inotify"])
def test_a_twins_read_shows_as_any_readers_would_and_changes_nothing(ferry, watcher):
    opened, in_open = [], 0x20

    def watch(outside):
        if watcher == "lease":
            opened.append(outside.enter_context(open(outside.path / "read", "rb")))
            fcntl.fcntl(opened[0], fcntl.F_SETSIG, signal.SIGURG)  # which is ignored
            fcntl.fcntl(opened[0], fcntl.F_SETLEASE, fcntl.F_WRLCK)
        else:
            opened.append(outside.enter_context(open(LIBC.inotify_init1(os.O_CLOEXEC), "rb", 0)))
            LIBC.inotify_add_watch(opened[0].fileno(), bytes(outside.path / "read"), in_open)

    attack = Attack(ferry, "outside", before_twin=watch)
    with opened[0] as file:
        seen = (fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK if watcher == "lease"
                else select.select([file], [], [], 0)[0])
    assert seen
    attack.finish()  # which compares the files and the result


def test_a_twin_takes_none_of_the_ranks_input(ferry):
    with open(write(ferry.root / "typed", b"all of it\n")) as typed:
        attack = Attack(ferry, "input", stdin=typed, wrapper=["sh", "-c", '"$@" && cat >>input-read', "sh"])
    attack.finish()
    assert (ferry.directory / "input-read").read_text() == "all of it\n"


def test_a_twin_dumps_no_core(ferry):
    attack = Attack(ferry, "core", wrapper=["prlimit", "--core=unlimited"])
    (move,) = attack.finish()
    assert "SIGSEGV" in move["twin_failure"] and not list(ferry.root.rglob("core*"))


@pytest.mark.parametrize("resource, failure", [
    ("memory", "MiB of memory"), ("page-tables", "MiB of memory"), ("thread-ids", "threads")])
def test_a_twin_that_hogs_is_ended_while_its_source_is_silent(ferry, resource, failure):
    attack = Attack(ferry, resource)
    wait_until(attack.twin_has_ended, "the twin to end", 20)
    (move,) = attack.finish()
    assert failure in move["twin_failure"]


@pytest.mark.parametrize("habit", ["control", "no-control", "log", "no-log", "scanner", "descriptors",
                                   "mappings", "stub", "no-stub", "stub-advice", "parking", "vdso",
                                   "vdso-protection", "no-clock-data"])
def test_a_twin_that_is_wrong_and_harms_ferry_changes_no_result(ferry, habit):
    Attack(ferry, habit, "errs").finish()


def hostile_stepper(ferry, *habits):
    return Stepper(ferry, *habits, binary=HOSTILE, env=ferry.own(Outside(ferry)).environment)


@pytest.mark.parametrize("habit", ["forks", "signals", "records"])
def test_a_rank_that_disturbs_its_replay_keeps_its_result_and_nothing_of_ferrys(ferry, habit):
    stepper = hostile_stepper(ferry, habit)
    for node in "local2", "local1", "local2":
        moves = stepper.job.move([2, 3], node, "--method", "replay", "--timeout", 120)["moves"]
        assert "replay" in {move["method"] for move in moves}, moves
    stepper.finish()


@pytest.mark.privileged
def test_a_rank_that_locks_its_future_memory_gets_no_snapshot(ferry):
    if not can_lock_any_memory():
        pytest.skip("locking all memory needs root")
    stepper = hostile_stepper(ferry, "locks-memory")
    for move in stepper.drain("--method", "replay"):
        assert move["method"] == "pre-copy" and "mlockall" in move["twin_failure"]
    stepper.finish()


@pytest.mark.parametrize("point", ["source.replay", "source.twin-start", "source.twin-running"])
def test_a_job_may_end_during_a_replay(ferry, point):
    stepper = Stepper(ferry)
    stepper.holds.arm(point)
    move = ferry.spawn(FERRY, "move", 2, "--to", "local2", "--method", "replay")
    stepper.holds.wait(point)
    (ferry.directory / "stop").touch()
    stepper.job.wait_for(lambda: len(stepper.job.stdout.split()) == 3, "the digest")
    stepper.holds.release(point)
    move.wait()
    stepper.check_result()
    ferry.check_nothing_left()


@pytest.mark.parametrize("point", REPLAY)
def test_a_drain_that_is_cancelled_at_any_step_of_a_replay_leaves_nothing(ferry, point):
    stepper = Stepper(ferry)
    destination = stepper.job.node("local2")["pid"]
    stepper.holds.arm(point)
    drain = ferry.spawn(FERRY, "drain", "local1", "--method", "replay")
    stepper.holds.wait(point)
    cancel = ferry.spawn(FERRY, "cancel", "local1")
    wait_until(lambda: "called off" in stepper.log(), "the cancellation")
    stepper.holds.release(point)
    assert (cancel.wait().status, drain.wait().status) == (0, 1)
    wait_until(lambda: family_of(destination) == [destination], "the twins to go")
    stepper.finish()


def test_a_rank_runs_on_while_nobody_reads_its_log(ferry):
    stepper = Stepper(ferry, "large", "files")
    stepper.holds.arm("source.twin-running")
    move = ferry.spawn(FERRY, "move", 2, "--to", "local2", "--method", "replay", "--json")
    stepper.holds.wait("source.twin-running")
    (ferry.directory / "burst").touch()
    steps = ferry.directory / "log.2"
    enough = len(steps.read_text().split()) + 3
    wait_until(lambda: len(steps.read_text().split()) >= enough, "three more steps")
    (ferry.directory / "burst").unlink()
    stepper.holds.release("source.twin-running")
    assert "overflowed" in move.wait().ok().json()["moves"][0]["twin_failure"]
    stepper.finish()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_twin_may_get_any_signal(ferry, number):
    attack = Attack(ferry)
    send_signal([attack.twin], number)
    (move,) = attack.finish()
    assert move["twin_failure"]


class SmallNodes:
    """Ranks 2 and 3 run on host1, and host2 is spare. Their control groups are stand-ins."""

    def __init__(self, ferry, cluster, *habits):
        self.hosts = cluster(3, agent_env={"FERRY_HOLD_POINTS": str(ferry.root / "holds")})
        for name in self.hosts.names:
            self.hosts.network.make_private(name, "/sys/fs/cgroup")
        self.stepper = Stepper(ferry, *habits, hosts=self.hosts)

    def move_when_memory_runs_short(self, node, point, meanwhile=lambda: None):
        self.stepper.holds.arm(point)
        move = self.stepper.ferry.spawn(FERRY, "move", 2, "--to", "host2", "--method", "replay", "--json",
                                        *SLOW_LINK, inside=self.stepper.job.inside)
        self.stepper.holds.wait(point)
        self.hosts.network.hosts[node].shell(f"echo {200 << 20} > /sys/fs/cgroup/memory.max")
        meanwhile()
        self.stepper.holds.release(point)
        (outcome,) = move.wait().ok().json()["moves"]
        self.stepper.finish()
        return outcome["twin_failure"]


@pytest.mark.parametrize("point, failure", [("source.pre-copy", ""), ("source.replay", "memory ran short")])
def test_a_source_that_is_short_of_memory_takes_no_snapshot(ferry, cluster, point, failure):
    nodes = SmallNodes(ferry, cluster)
    assert failure in nodes.move_when_memory_runs_short("host1", point)
    assert "its snapshot of" not in nodes.stepper.log("host1")


def test_a_twin_takes_no_memory_that_is_neither_booked_nor_spare(ferry, cluster):
    """The rank has one peak at its start, and more only after its snapshot. A twin may keep what the snapshot holds."""
    def begin_peaks():
        (ferry.directory / "burst").touch()
        steps = ferry.directory / "log.2"
        enough = len(steps.read_text().split()) + 4
        wait_until(lambda: len(steps.read_text().split()) >= enough, "four more steps")

    nodes = SmallNodes(ferry, cluster, "files", "peaks-in-bursts")
    assert "short of memory" in nodes.move_when_memory_runs_short("host2", "source.twin-start", begin_peaks)
