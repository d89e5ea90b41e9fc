"""Three nodes with disks of their own, on which one program runs at a time."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import stat
import subprocess
import sys
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path

from generator import ENDING, STAGED_INPUT, WRAPPERS
from harness import BUILD, Cluster, Ferry, HoldPoints, wait_until

BINARIES = BUILD / "tests/differential"
STAGED_TEXT = "".join(f"{number}\n" for number in range(2000))
# A move waits for what these leave behind to pass, which in a paused program it never does.
LASTING_OBSTACLES = ["stop_child", "$WORK/many", "$LOCAL/many", "$FERRY_SCRATCH/many"]
SHORT_TIMEOUT_SECONDS = 1
CANCEL_DELIVERY_SECONDS = 0.1
HOLD_SECONDS_MAX = 1


@dataclass
class Record:
    """All that one run of a program has shown."""

    log: list = field(default_factory=list)
    files: dict = field(default_factory=dict)  # on the rank's first node and the shared disk
    on_spares: dict = field(default_factory=dict)  # all that is on the other nodes
    moves: list = field(default_factory=list)  # as in `ferry move --json`
    death: str = ""  # why the job did not end with status 0


def make_pool(size):
    """On Ctrl-C the workers wait for the pool's SIGTERM."""
    return multiprocessing.Pool(size, lambda: signal.signal(signal.SIGINT, lambda *_: None))


def describe_file(path):
    status = path.lstat()
    if stat.S_ISREG(status.st_mode):
        return f"mode={status.st_mode:o} size={status.st_size} crc={zlib.crc32(path.read_bytes()):x}"
    return os.readlink(path) if path.is_symlink() else f"mode={status.st_mode:o}"


class Testbed:
    """On each node WORK is a tmpfs, and LOCAL is a directory of this machine's disk.

    So copies of a file in WORK often have one inode number, and those in LOCAL have one device.
    """

    def __init__(self, method="auto"):
        self.method = method
        # So that its owner closes it. Only while it is open: an idle worker can miss a handler.
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        self.ferry = ferry = Ferry()
        self.holds = HoldPoints(ferry)
        self.local, self.shared = (ferry.make_directory(ferry.root / name) for name in ("local", "shared"))
        self.cluster = ferry.own(Cluster(ferry, 3, slots=3, private_directory=ferry.directory,
                                         agent_env=self.holds.environment))
        for name in self.cluster.names:
            for directory in self.local, ferry.temporary:
                disk = ferry.make_directory(ferry.root / f"{name}-{directory.name}")
                self.cluster.network.hosts[name].shell(f"mount --bind {disk} {directory}")
            self.cluster.network.make_private(name, "/dev/shm")
        self.environment = {"WORK": str(ferry.directory), "LOCAL": str(self.local),
                            "SHARED": str(self.shared), "PLUGIN": str(BINARIES / "plugin.so"),
                            **({"HAS_PEERS": "1"} if method == "waves" else {})}

    def close(self):
        self.ferry.close(check=False)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)

    def disks_of(self, node):
        root = f"/proc/{self.cluster.network.hosts[node].pid}/root"
        return {"$WORK": Path(f"{root}{self.ferry.directory}"), "$LOCAL": Path(f"{root}{self.local}")}

    def reset_disks(self):
        own = [disk for node in self.cluster.names for disk in self.disks_of(node).values()]
        for disk in *own, self.shared:
            for path in disk.iterdir():
                shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
        for disk in own:
            (disk / STAGED_INPUT).write_text(STAGED_TEXT)
            os.utime(self.ferry.give(disk / STAGED_INPUT), (1_000_000, 1_000_000))

    def list_files(self, disks):
        return {f"{name}/{Path(directory, entry).relative_to(disk)}": describe_file(Path(directory, entry))
                for name, disk in disks.items() for directory, directories, files in os.walk(disk)
                for entry in directories + files}

    def has_processes(self):
        """A destination may still be cleaning up when the job has ended. Its new process goes last."""
        def children_of(thread):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                return (thread / "children").read_text()
            return "unknown"
        return any(children_of(thread) for agent in self.cluster.agents.values()
                   for thread in Path(f"/proc/{agent.process.pid}/task").iterdir())

    def run(self, lines, with_moves):
        self.reset_disks()
        run = Run(self, [*lines, *ENDING], with_moves)
        try:
            run.finish()
            wait_until(lambda: not self.has_processes(), "an aborted move's process to go")
        except (AssertionError, BrokenPipeError) as error:
            run.record.death = f"{error}"[-600:] + run.job.stderr[-1000:]
        run.record.log = run.job.stdout.replace(str(self.ferry.root), "").splitlines()
        first, *spares = self.cluster.names
        run.record.files = self.list_files({**self.disks_of(first), "$SHARED": self.shared})
        run.record.on_spares = {(node, path): text for node in spares
                                for path, text in self.list_files(self.disks_of(node)).items()}
        return run.record


class Run:
    """A job of one rank, and for waves two idle ones that go before it. A pause in its program ends with `KIND HOPS DETAIL`, which is for this."""

    def __init__(self, testbed, lines, with_moves):
        self.holds, self.cluster, ferry = testbed.holds, testbed.cluster, testbed.ferry
        self.method = testbed.method
        self.record = Record()
        self.node = self.cluster.names[0]
        self.pauses = [line.split()[4:] for line in lines if line.split()[1] == "pause"]
        self.with_moves = with_moves
        self.is_hurried = any(word in line for word in LASTING_OBSTACLES for line in lines)
        self.command = None  # of the move that is under way
        self.held_at = None  # the point where that move stands still
        program = ferry.root / "program"
        if self.method == "waves":  # the links to the other ranks change the numbers of descriptors
            lines = [line for line in lines if " inherited" not in line]
        program.write_text("\n".join(lines) + "\n")
        wrapper = [word for line in lines if " wrapper " in line for word in WRAPPERS[line.split()[2]]]
        (ferry.root / "idle").write_text("\n")
        idle = [":", "-n", 2, BINARIES / "interpreter", ferry.root / "idle"] * (self.method == "waves")
        self.ranks = "0-2" if idle else "0"
        self.job = self.cluster.start("-n", 1, "--spares", 2, *wrapper, BINARIES / "interpreter", program, *idle,
                                      env=testbed.environment, stdin=subprocess.PIPE, bufsize=0)

    def finish(self):
        with self.job.process.stdin:
            for count, (kind, hops, detail) in enumerate(self.pauses, 1):
                if not self.with_moves:
                    self.resume()
                    continue
                self.await_pause(count)
                self.end_move()
                self.carry_out(kind, int(hops), detail)
            status = self.job.wait().status
        assert status == 0, f"exit status {status}\n"

    def await_pause(self, count):
        """A move that is held may keep the program from starting a child, so it is not held long."""
        deadline = time.monotonic() + HOLD_SECONDS_MAX
        self.job.wait_for(lambda: self.job.stdout.count(" paused\n") >= count
                          or time.monotonic() > deadline, "a pause")
        self.release()
        self.job.wait_for_output(" paused\n", count)

    def resume(self):
        self.job.process.stdin.write(b".")

    def carry_out(self, kind, hops, detail):
        """
        move, drain  while the program pauses
        split        is prepared in this pause, and freezes the rank in the next
        race         freezes it as it runs on, with a head start of DETAIL microseconds for the move
        abort        is cancelled at the hold point DETAIL
        """
        if kind == "none":
            return self.resume()
        names = self.cluster.names
        destination = names[(names.index(self.node) + hops) % len(names)]
        point = {"split": "source.flush", "race": "source.freeze", "abort": detail}.get(kind)
        self.begin_move(["drain", self.node] if kind == "drain" else ["move", self.ranks], destination, point)
        if kind == "abort" and self.held_at:
            self.cancel()
        elif kind == "race":
            self.release()
            time.sleep(int(detail) * 1e-6)
        if kind not in ("split", "race"):
            self.end_move()
        self.resume()

    def begin_move(self, order, destination, point):
        ferry = self.cluster.ferry
        if point:
            self.holds.arm(point)
        self.drained = self.node if order[0] == "drain" else None
        timeout = ["--timeout", SHORT_TIMEOUT_SECONDS] * self.is_hurried
        self.command = ferry.spawn(ferry.program, *order, "--json", "--to", destination, *timeout,
                                   "--method", self.method, inside=self.job.inside)
        self.held_at = point
        if point:
            wait_until(lambda: self.holds.is_held(point) or not self.command.is_running(), point)

    def cancel(self):
        """A source that is held does not answer. If the order comes late, the move commits."""
        ferry = self.cluster.ferry
        command = ferry.spawn(ferry.program, "cancel", self.node, inside=self.job.inside)
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.process.wait(CANCEL_DELIVERY_SECONDS)
        self.release()
        command.wait()

    def release(self):
        if self.held_at:
            self.holds.disarm(self.held_at)
        self.held_at = None

    def end_move(self):
        self.release()
        if not self.command:
            return
        finished, self.command = self.command.wait(), None
        assert finished.status in (0, 1), finished
        answer = finished.json()
        self.record.moves += answer["moves"] or [{"outcome": "refused", "reason": answer["error"]}]
        for move in answer["moves"]:
            self.node = move["to"] if move["outcome"] == "committed" and move["rank"] == 0 else self.node
        if self.drained:
            self.job.ferry("undrain", self.drained).ok()
