"""What the actors drive a job with: commands, launchers and agents. All of it is written down."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from . import programs
from .lab import FERRY, PORT, ROOT, Lab, proc, send
from .site import Site
from .slurm import SLURMD_PORT, Slurm

RECORDS = ROOT / "records"
PATIENCE = 150  # seconds after which a command or a job counts as stuck


def input_bytes(seed):
    """Short enough, for some seeds, that the job reads to the end."""
    return random.Random(seed).randbytes(1 << 24 if seed % 3 else 400000)


def tail(path, size=400):
    """The last whole lines."""
    with contextlib.suppress(OSError), open(path, "rb") as file:
        file.seek(max(0, file.seek(0, 2) - size))
        return file.read().decode(errors="replace").split("\n")[1:-1]
    return []


class Keyboard:
    """The pipe that launchers read the job's input from. It outlives them, and never ends."""

    def __init__(self, text):
        self.text, self.typed, self.lock = text, 0, threading.Lock()
        self.replace(0)

    def replace(self, offset):
        """By a new pipe, which holds all that was typed from that offset on."""
        with self.lock:
            self.outlet, self.inlet = os.pipe()
            os.write(self.inlet, self.text[offset : self.typed])

    def type(self, count):
        with self.lock:
            self.typed += os.write(self.inlet, self.text[self.typed : self.typed + count])


class Driver:
    def __init__(self, plan, cgroup_prefix):
        self.plan, self.events = plan, []
        self.site = Site(plan, cgroup_prefix)
        self.lab = Lab(plan, self.site)
        self.slurm = Slurm(self.lab, plan) if plan["slurm"] else None
        self.has_standing_agents = not plan["ssh"] and not self.slurm
        self.hosts, self.nodes = self.lab.hosts, plan["nodes"]
        self.calm = threading.Event()  # the actors are to undo their faults and end
        self.ended = threading.Event()  # the job's last launcher has exited
        self.paused, self.claims, self.lock = set(), set(), threading.Lock()
        self.launcher, self.launchers, self.launcher_lock = None, itertools.count(), threading.Lock()
        self.services, self.stuck_once = {}, False
        self.signal_numbers, self.actor_numbers = itertools.count(1), itertools.count()

    def note(self, kind, **fields):
        event = {"kind": kind, "time": time.time(), **fields}
        self.events.append(event)
        return event

    @contextlib.contextmanager
    def fault(self, what, **fields):
        event = self.note("fault", what=what, **fields)
        try:
            yield event
        finally:
            event["end"] = time.time()

    @contextlib.contextmanager
    def claim(self, rng, count=1, among=None):
        """Nodes that no other actor undrains, switches off or restarts meanwhile. May be fewer."""
        with self.lock:
            free = [name for name in (self.nodes if among is None else among) if name not in self.claims]
            taken = rng.sample(free, min(count, len(free)))
            self.claims.update(taken)
        try:
            yield taken
        finally:
            self.claims.difference_update(taken)

    def wait_until(self, condition, seconds, pause=0.1):
        end = time.time() + seconds
        while not (result := condition()) and time.time() < end and not self.ended.wait(pause):
            pass
        return result

    # ---- What the ranks themselves say

    def beats(self):
        lines = {rank: tail(RECORDS / f"beat.{rank}") for rank in range(self.plan["ranks"])}
        return {rank: found[-1].split() for rank, found in lines.items() if found}

    def places(self):
        return {rank: beat[2] for rank, beat in self.beats().items()}

    def occupied(self):
        return sorted(set(self.places().values()))

    def step(self):
        return min((int(beat[6]) for beat in self.beats().values()), default=-1)

    # ---- Processes

    @staticmethod
    def aside(function, *arguments):
        thread = threading.Thread(target=function, args=arguments, daemon=True)
        thread.start()
        return thread

    def start_service(self, name):
        """What a node starts when it boots."""
        host = self.hosts[name]
        with open(ROOT / f"logs/{name}.stderr", "a") as log:
            if self.slurm:
                process = host.spawn("slurmd", "-Dc", uid=0, stdout=log, stderr=log)
            elif self.plan["ssh"]:
                process = host.spawn("/usr/sbin/sshd", "-Deq", "-f", ROOT / "ssh/server", stderr=log)
            else:
                cpus = sorted(os.sched_getaffinity(0))[: self.plan["cpus"]]
                pinning = ["taskset", "-c", ",".join(map(str, cpus))] * bool(self.plan["cpus"])
                process = host.spawn(
                    *pinning, FERRY, "agent", "--key", ROOT / "key", "--log-dir", ROOT / "logs", stdout=log, stderr=log
                )
        self.site.limit_memory(name, process.pid)
        self.services[name] = process
        self.aside(lambda: self.note("service-exit", status=process.wait(), node=name))
        port = f":{SLURMD_PORT if self.slurm else 22 if self.plan['ssh'] else PORT:04X} 00000000:0000 0A"
        end = time.time() + 30
        while port not in proc(host.init, "net/tcp") and time.time() < end:
            time.sleep(0.02)

    def command(self, *words, on="head", kill_after=None, wants_json=True, uid=None, **fields):
        words = [*map(str, words), *["--json"] * wants_json]
        event = self.note("command", words=words, on=on, status=None, answer=None, errors="", **fields)
        try:
            process = self.hosts[on].spawn(FERRY, *words, uid=uid, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        except OSError:
            event.update(end=time.time(), killed=True)
            return event
        try:
            output, errors = process.communicate(timeout=kill_after or PATIENCE)
        except subprocess.TimeoutExpired:
            if not kill_after:
                self.note_stuck("the command " + " ".join(words))
            event["killed"] = True
            process.kill()
            output, errors = process.communicate()
        with contextlib.suppress(ValueError):
            event["answer"] = json.loads(output)
        event.update(end=time.time(), status=process.returncode, errors=errors.decode(errors="replace"))
        return event

    def note_stuck(self, what):
        self.note("stuck", what=what)
        if self.stuck_once:
            return
        self.stuck_once = True
        with open(ROOT / "logs/stuck.txt", "w") as file:
            subprocess.run(["ps", "-eHo", "pid,netns,stat,wchan:20,time,args"], stdout=file)
            for name, host in self.hosts.items():
                for pid in host.processes():
                    if proc(pid, "comm").strip() in ("ferry", programs.NAME) and shutil.which("gdb"):
                        print(
                            f"==== {name} {pid} {proc(pid, 'cmdline')!r}\n{proc(pid, 'status')}", file=file, flush=True
                        )
                        subprocess.run(
                            [
                                "timeout",
                                "20",
                                "gdb",
                                "-batch",
                                "-iex",
                                "set sysroot /",
                                "-p",
                                str(pid),
                                "-ex",
                                "thread apply all bt 14",
                            ],
                            stdout=file,
                            stderr=subprocess.DEVNULL,
                        )
        self.command("status", kill_after=20)

    def job_input(self):
        if self.plan["input"] == "keys":
            return self.keyboard.outlet
        return self.stdin if self.plan["input"] == "pipe" else open(ROOT / "input" if self.plan["input"] else os.devnull)

    def start_launcher(self, words, on="head", stdin=None):
        number, stdin = next(self.launchers), stdin or self.job_input()
        paths = [RECORDS / f"{stream}.{number}" for stream in ("stdout", "stderr")]
        with open(paths[0], "w") as out, open(paths[1], "w") as err:
            argv = self.slurm.submission(words, *paths) if self.slurm else [FERRY, *words]
            process = self.launcher = self.hosts[on].spawn(*argv, stdin=stdin, stdout=out, stderr=err)
        event = process.event = self.note("launcher", number=number, words=list(map(str, words)), on=on)

        def wait():
            event.update(status=process.wait(), end=time.time())
            if not event.get("ousted"):
                self.ended.set()
                self.calm.set()

        self.aside(wait)

    def feed(self):
        """Writes the input into a pipe, in bursts."""
        data, rng = input_bytes(self.plan["seed"]), random.Random(self.plan["seed"])
        self.stdin, writer = os.pipe()

        def write(at=0):
            while at < len(data):
                at += os.write(writer, data[at : at + rng.choice([100, 4000, 30000])])
                time.sleep(rng.random() / 50)
            os.close(writer)

        self.aside(write)

    def wake_strays(self):
        """A SIGSTOP may move with its rank, and so miss the SIGCONT."""
        while not self.ended.wait(1):
            for name in self.nodes:
                for pid in self.hosts[name].having("rank"):
                    if (
                        "\tT (stopped)" in proc(pid, "status")
                        and not self.paused & {name, "job"}
                        and any("pauser" in actor for actor in self.plan["actors"])
                    ):
                        send([pid], signal.SIGCONT)
