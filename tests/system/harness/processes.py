"""Starting processes, and waiting for things without ever waiting for ever."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Long enough for two busy cores. No test measures speed by it.
TIMEOUT_SECONDS = 180

REPLAY_AREA = range(0x2001_0000_0000, 0x2100_0000_0000)  # src/base/replay_control.h


def wait_until(condition, what, timeout=TIMEOUT_SECONDS):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + timeout
    pause = 0.002
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(pause)
        pause = min(1.5 * pause, 0.1)
    return value


def _status_of(pid: int) -> list[bytes]:
    """The fields of its stat file from the state on, or none if it is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].split()
    except OSError:
        return []


class Pid(int):
    """A pid that knows which process had it. A test run uses all of 32,768 pids several times a minute."""

    def __init__(self, _: int) -> None:
        self.start_time = _status_of(self)[19:20]


def _is_reused(pid: int) -> bool:
    return isinstance(pid, Pid) and Pid(pid).start_time != pid.start_time


def is_alive(pid):
    status = _status_of(pid)
    return bool(status) and status[0] not in b"ZX" and not _is_reused(pid)


def of_those_left(look: Callable[[Any], Any], things: Iterable[Any]) -> list[Any]:
    """What `look` gives for each process, thread or descriptor that has not gone since it was listed."""
    found = []
    for thing in things:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            found.append(look(thing))
    return found


def threads_of(pid: int) -> list[int]:
    return list(map(int, os.listdir(f"/proc/{pid}/task")))


def open_files_of(pid: int) -> list[str]:
    return of_those_left(os.readlink, Path(f"/proc/{pid}/fd").iterdir())


def replay_mappings_of(pid):
    """Its log, its snapshot and the scanner."""
    try:
        lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return []
    return [line for line in lines if int(line.partition("-")[0], 16) in REPLAY_AREA]


def send_signal(pids, number):
    for pid in pids:
        assert pid > 0, "the signal would go to the tests themselves"
        if not _is_reused(pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


def kill_all(search: Callable[[], list[int]], what: str) -> None:
    """Searches again, since a process may fork between the search and the signal."""
    def are_gone() -> bool:
        send_signal(found := search(), signal.SIGKILL)
        return not found
    wait_until(are_gone, what)


def _read_of_each_process(name):
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            yield int(directory.name), (directory / name).read_bytes()
        except OSError:
            pass


def processes_with(variable, value):
    entry = f"{variable}={value}".encode()
    return [Pid(pid) for pid, text in _read_of_each_process("environ") if entry in text.split(b"\0")]


def keepers_in(directory):
    """A keeper has no environment to know it by, but has its agent's working directory, and may hold
    its rank's scratch directory open."""
    def holds(pid):
        try:
            return any(os.readlink(link).startswith(f"{directory}/")
                       for link in [f"/proc/{pid}/cwd", *Path(f"/proc/{pid}/fd").iterdir()])
        except OSError:
            return False
    return [Pid(pid) for pid, name in _read_of_each_process("comm")
            if name == b"ferry-keeper\n" and holds(pid)]


def family_of(pid):
    """The process and all its descendants."""
    children = {}
    for child, text in _read_of_each_process("stat"):
        children.setdefault(int(text.rpartition(b") ")[2].split()[1]), []).append(child)
    family = [pid]
    for member in family:
        family += children.get(member, [])
    return list(map(Pid, family))


@dataclass
class Finished:
    status: int
    stdout: str
    stderr: str

    def ok(self):
        assert self.status == 0, f"exit status {self.status}\n{self.stdout[-2000:]}\n{self.stderr}"
        return self

    def json(self):
        return json.loads(self.stdout)

    def lines(self):
        """Sorted, since the lines of different ranks come in no fixed order."""
        return sorted(self.stdout.splitlines())


class Running:
    """A process whose output goes to files, where it can be read at any time."""

    def __init__(self, command, output_stem, stdin=subprocess.DEVNULL, **options):
        self.command = [str(word) for word in command]
        self._stdout, self._stderr = Path(f"{output_stem}.out"), Path(f"{output_stem}.err")
        with self._stdout.open("w") as stdout, self._stderr.open("w") as stderr:
            self.process = subprocess.Popen(self.command, stdin=stdin, stdout=stdout, stderr=stderr,
                                            start_new_session=True, **options)
        self.pid = self.process.pid

    @property
    def stdout(self):
        return self._stdout.read_text(errors="replace")

    @property
    def stderr(self):
        return self._stderr.read_text(errors="replace")

    def is_running(self):
        return self.process.poll() is None

    def wait(self, timeout=TIMEOUT_SECONDS):
        try:
            return Finished(self.process.wait(timeout), self.stdout, self.stderr)
        except subprocess.TimeoutExpired:
            raise AssertionError(f"{' '.join(self.command)} still runs after {timeout} s\n"
                                 f"{self.stdout[-2000:]}\n{self.stderr}") from None

    def wait_for(self, condition, what, timeout=TIMEOUT_SECONDS):
        """As wait_until, but gives up at once if the process ends first."""
        def holds():
            was_running = self.is_running()
            value = condition()
            assert value or was_running, f"ended before {what}: {self.wait()}"
            return value
        return wait_until(holds, what, timeout)

    def wait_for_output(self, text, count=1):
        self.wait_for(lambda: self.stdout.count(text) >= count, f"{count} of {text!r}")
