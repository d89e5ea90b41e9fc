"""One job of the workload, and the keeping of its Record."""

import hashlib
import json
import os
import random
import re
import signal
import threading
import time
import traceback
from collections import defaultdict
from pathlib import Path

from checks.answers import GOSSIP_SECONDS, Answer, missing_from
from harness import BUILD, FERRY, Ferry, wait_until
from record import Record, is_old_copy, read_rank_logs

WORKLOAD = BUILD / "tests/audit/bin/workload"
PAUSE_MICROSECONDS = 3000


def _digest_of(path):
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else ""


def workload_arguments(record, steps, pause=0, linger=0):
    return [record.seed, steps, record.megabytes, pause, linger, *record.habits,
            *["shared-file"] * record.shares_a_file, *["twins"] * record.replays]


def workload_program(ferry, record):
    if not record.mpi:
        return WORKLOAD
    from harness.other_mpis import OtherMpi  # needs pytest, which a cluster may lack
    sources = sorted(Path(__file__).with_name("workload").glob("*.c"))
    return OtherMpi(ferry, record.mpi).compile("workload", sources)


def _run_undisturbed(plain, record, steps):
    command = ["-n", record.ranks, workload_program(plain, record), *workload_arguments(record, steps)]
    if record.mpi:
        # Under their own launchers these add within a node first, and round otherwise.
        return plain.run("--local", 1, *command, timeout=900).ok().stdout
    # Into a file for each rank, since mpirun mixes the pieces of long lines.
    plain.mpirun("--output-filename", "printed:nocopy", *command, timeout=900).ok()
    return "".join(path.read_text() for path in plain.directory.glob("printed/*/*/stdout"))


def add_reference(record):
    """Runs as many steps as the job printed, with no move and no fault."""
    printed = "".join(launcher["stdout"] for launcher in record.launchers)
    steps = 1 + max(map(int, re.findall(r"^\d+ step (\d+) ", printed, re.MULTILINE)), default=0)
    with Ferry() as plain:
        record.reference_stdout = _run_undisturbed(plain, record, steps)
        record.reference_file = _digest_of(plain.directory / "shared")


class Keyboard:
    """The pipe that launchers read the job's input from. It outlives them, and never ends."""

    def __init__(self, ferry, record):
        self._ferry, self._sent, self._lock = ferry, record.input_sent, threading.Lock()
        self.replace(0)

    def replace(self, offset):
        """By a new pipe, which holds all that was typed from that offset on."""
        with self._lock:
            self.outlet, self._inlet = (self._ferry.own(open(end, mode, buffering=0))
                                        for end, mode in zip(os.pipe(), ("rb", "wb")))
            self._inlet.write(bytes(self._sent[offset:]))

    def type(self, text):
        with self._lock:
            self._sent += text
            self._inlet.write(text)


class Session:
    def __init__(self, ferry, seed, mpi="", replays=False):
        self.ferry = ferry
        self.dice = random.Random(seed)
        self.record = Record(seed, ranks=self.dice.choice((3, 5, 6)), shares_a_file=True,
                             megabytes=self.dice.choice((8, 32, 64)), mpi=mpi, replays=replays)
        self.keyboard = Keyboard(ferry, self.record)
        if self.dice.random() < 0.3:
            ferry.environment["FERRY_NO_WRITE_TRACKING"] = "1"
        self.nodes = []
        # Whoever means to switch a node off holds its lock, so that nobody undrains it meanwhile.
        self.locks = defaultdict(threading.Lock)
        self.cluster = None
        self.launcher = None
        self.closing = threading.Event()
        self._inside = ()
        self._launchers = []
        self._replacing = threading.Lock()
        self._actors = []
        self._began = time.monotonic()

    def now(self):
        return time.monotonic() - self._began

    def start(self, *options, steps=0, pause=PAUSE_MICROSECONDS, linger=0):
        self._inside = self.cluster.network.inside("head") if self.cluster else ()
        limit = ["prlimit", f"--nofile={self.record.descriptors}"] if self.record.descriptors else []
        self._launchers.append((self.cluster or self.ferry).start(
            *options, "-n", self.record.ranks, *limit, workload_program(self.ferry, self.record),
            *workload_arguments(self.record, steps, pause, linger), stdin=self.keyboard.outlet))
        self.launcher = self._launchers[0]

    def start_local(self, count, *options, spares=0, **how):
        self.nodes = [f"local{index}" for index in range(count)]
        self.start("--local", count, "--spares", spares, *options, **how)

    def wait_under_way(self):
        self.launcher.wait_for_output(" step 0 ", self.record.ranks)
        self.launcher.wait_running()

    def replace_launcher(self, *options, **how):
        with self._replacing:  # the old launcher may exit before the new one is known here
            self.launcher = self.ferry.start(*options, subcommand="attach", inside=self._inside, **how)
            self._launchers.append(self.launcher)

    def ask(self, verb, *words, due=None, kill_after=None):
        """Runs a command and records its answer. Returns its JSON if it succeeded."""
        words = [verb, *map(str, words), *(["--json"] if verb != "run" else [])]
        words += ["--method", "replay"] * (self.record.replays and verb in ("drain", "move"))
        entry = {"words": words, "began": self.now(), "due": due}
        running = self.ferry.spawn(FERRY, *words, inside=self._inside)
        if kill_after is not None:
            time.sleep(kill_after)
            running.process.kill()
        done = running.wait()
        killed = kill_after is not None and done.status == -signal.SIGKILL
        self.record.commands.append({**entry, "ended": self.now(), "stdout": done.stdout,
                                     "stderr": done.stderr, "status": None if killed else done.status})
        return json.loads(done.stdout) if done.status == 0 and verb not in ("run", "history") else None

    def note_fault(self, kind, target):
        self.record.faults.append({"kind": kind, "target": str(target), "began": self.now()})

    def note_loss(self, node):
        """Of a node whose ranks cannot leave in time, so that the error must name just these."""
        ranks = [rank["rank"] for rank in self.ask("status")["ranks"] if rank["node"] == node]
        self.note_fault("kill node", node)
        self.record.faults[-1]["ranks"] = ranks

    def attempt(self, action, *arguments):
        try:
            action(*arguments)
        except Exception:
            self.record.mishaps.append(traceback.format_exc(limit=-3)[:1500])

    def keep(self, *actions):
        """Repeats each action(session, dice) in a thread of its own, until the session closes."""
        def repeat(action, dice):
            while not self.closing.is_set() and self._may_be_running():
                action(self, dice)
        for action in actions:
            dice = random.Random(self.dice.random())
            self._actors.append(threading.Thread(target=self.attempt, args=(repeat, action, dice)))
            self._actors[-1].start()

    def _may_be_running(self):
        with self._replacing:
            return self.launcher.process.poll() in (None, -signal.SIGKILL)

    def dismiss_actors(self):
        self.closing.set()
        for actor in self._actors:
            actor.join()
        self.closing.clear()

    def _ask_for_history(self):
        """Until it has every move, or is late enough for the checks to hold that against it."""
        due = self.now() + GOSSIP_SECONDS
        while True:
            self.ask("history")
            history = Answer(self.record.commands[-1])
            if history.began > due or not missing_from(history, map(Answer, self.record.commands)):
                return
            time.sleep(0.5)

    def stop(self):
        self.dismiss_actors()
        self._ask_for_history()
        if "children" in self.record.habits:  # the launcher would signal those too, as mpirun does
            os.kill(self.launcher.rank(0)["pid"], signal.SIGUSR1)
        else:
            self.launcher.process.send_signal(signal.SIGUSR1)

    def close(self):
        self.attempt(self.launcher.wait)
        self.dismiss_actors()
        self.record.launchers = [{"status": each.process.poll(), "stdout": each.stdout,
                                  "stderr": each.stderr} for each in self._launchers]
        self._find_leftovers()
        self.record.rank_logs = read_rank_logs(self.directories(), self.record.ranks)
        self.record.shared_file = _digest_of(self.ferry.directory / "shared")
        return self.record

    def directories(self):
        """The working directory, as each node sees it."""
        if self.record.shares_a_file or not self.cluster:
            return [self.ferry.directory]
        return [self.directory_on(name) for name in self.cluster.network.hosts]

    def directory_on(self, node):
        return Path(f"/proc/{self.cluster.network.hosts[node].pid}/root{self.ferry.directory}")

    def note_drained_disk(self, node):
        """The files that are left in the working directory."""
        directory = self.directory_on(node)
        files = [os.path.relpath(Path(parent, name), directory)
                 for parent, _, names in os.walk(directory) for name in names]
        self.record.drained_disks.append({"node": node, "time": self.now(), "files": files})

    def _find_leftovers(self):
        def processes():
            return self.cluster.guests() if self.cluster else self.ferry.processes()
        try:
            wait_until(lambda: not processes(), "", timeout=60)
        except AssertionError:
            self.record.leftovers += [f"process {pid}" for pid in processes()]
        files = [*self.ferry.directory.glob(".*")]
        # A node that dies whole cannot tidy up.
        if not any(fault["kind"] == "kill node" for fault in self.record.faults):
            files += [path for directory in self.directories() if directory != self.ferry.directory
                      for path in directory.rglob(".*") if not is_old_copy(path)]
            files += [*self._unwanted_temporary_files(), *self.ferry.home.glob("jobs/*")]
        self.record.leftovers += map(str, files)

    def _unwanted_temporary_files(self):
        """A rank removes its scratch file at its end. If the job is stopped, one copy of it stays, as under mpirun."""
        wanted = set() if self.record.finished else {f"scratch.{rank}" for rank in range(self.record.ranks)}
        for top in self.ferry.temporary.iterdir():
            set_aside = [*top.iterdir()] if top.name.startswith("ferry-left-") else []
            for path in set_aside or [top]:
                if path.name not in wanted or not path.is_file():
                    yield path
                wanted.discard(path.name)
