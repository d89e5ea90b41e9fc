"""Seeded drains in waves under random calls, scripts and faults. Only `make many-drains` runs them.

Each job has ten drains. The last one ends it, by a stop or a loss of power.
"""

import random
import time

import pytest

from harness import FERRY, HoldPoints, wait_until
from harness.cluster import Cluster
from test_gate import RANKS, Mates

DRAINS = 10
RESTART_BYTES = 1 << 20
FILLER = ".ferry-store-filler-0000000000000000"  # such a name does not travel
POINTS = ["source.flush", "source.freeze", "source.copy", "source.commit", "destination.commit", "destination.request"]

OPEN_RESTART = """
import glob, pwd, signal, socket, subprocess, tempfile, threading
restart = os.open(f"restart.{rank}", os.O_RDWR | os.O_CREAT)
signal.signal(signal.SIGTERM, lambda *_: None)"""
SAVE = """
os.pwrite(restart, b"{letter}" * {size}, 0); os.fsync(restart); os.fsync(log.fileno())
print("saved", flush=True)"""
STAT_LOG = "os.stat('log.0')"
STAT_LOG_AFTER_SCRIPT = f"try: {STAT_LOG}\nexcept FileNotFoundError: pass"  # the script may have renamed it
CALLS = [
    STAT_LOG,
    "glob.glob('log.*')",
    "pwd.getpwuid(0)",
    "socket.getaddrinfo('localhost', 0)",
    "subprocess.run('true', check=True)",
    "os.waitpid(os.fork() or os._exit(0), 0)",
    "(thread := threading.Thread()).start(); thread.join()",
    "tempfile.TemporaryFile(dir='.').close()",
    "os.kill(os.getpid(), signal.SIGURG)",
    "libc.flock(restart, 2); libc.flock(restart, 8)",
    "os.fchmod(restart, 0o640)",
    "open(f'note.{rank}', 'w').close(); world.Barrier(); os.remove(f'note.{(rank + 1) % world.size}')",
]
SCRIPTS = [
    "for log in log.?; do mv $log $log.1; done",
    "mkdir old; mv log.? old",
    "for log in log.?; do mv $log $log.1; : >$log; done",
    "chmod 444 log.?",
]


def pytest_generate_tests(metafunc):
    first = metafunc.config.getoption("first_drained_job")
    metafunc.parametrize("seed", range(first, first + metafunc.config.getoption("drained_jobs") // 3))


class Disks(Cluster):
    def __init__(self, ferry):
        self.holds = HoldPoints(ferry)
        super().__init__(ferry, 3, slots=RANKS, disk_directory=ferry.directory, agent_env=self.holds.environment)

    def shell(self, name, script):
        return self.network.hosts[name].shell(f"cd {self.ferry.directory}; {script}")


class RandomJob:
    def __init__(self, ferry, seed):
        self.ferry, self.choose, self.hosts = ferry, random.Random(seed), ferry.own(Disks(ferry))
        self.mates = Mates(ferry, "--node-timeout", 15, program="in_step.py", hosts=self.hosts)
        self.mates.run_in_all(OPEN_RESTART)
        self.saves, self.synced_steps, self.has_script = 0, 0, False
        self.save()

    def save(self):
        self.synced_steps, self.letter = self.mates.step(), chr(ord("A") + self.saves)
        self.mates.run_in_all(SAVE.format(letter=self.letter, size=RESTART_BYTES))
        self.saves += 1
        self.mates.job.wait_for_output("saved", self.saves * RANKS)

    def disturb(self, source, destination, is_first):
        """While the group is parted, and all its ranks run."""
        if self.choose.random() < 0.7:
            self.save()
        if is_first and self.choose.random() < 0.5:
            self.has_script = True
            self.ferry.execute("sh", "-ec", self.choose.choice(SCRIPTS), inside=self.hosts.network.inside(source)).ok()
        if self.choose.random() < 0.3:
            room = int(self.hosts.shell(destination, "df -k --output=avail .").split()[-1])
            self.hosts.shell(destination, f"fallocate -l {room - 600}K {FILLER}")
        if self.choose.random() < 0.5:
            call = self.choose.choice(CALLS)
            self.mates.run_in_all(STAT_LOG_AFTER_SCRIPT if call == STAT_LOG and self.has_script else call)

    def go_to_random_point(self, drain):
        """It may be one of a later wave, of the plain copy that follows, or of the way back."""
        holds, held = self.hosts.holds, "source.flush"
        for point in self.choose.sample(POINTS, self.choose.randint(0, 3)):
            if point != held:
                holds.arm(point)
                holds.disarm(held)
                wait_until(lambda point=point: holds.is_held(point) or drain.process.poll() is not None, point)
                held = point
        return held

    def strike(self, source, destination):
        fault = self.choose.choice(["none", "reset", "reset", "cut", "cancel"])
        if fault == "reset":
            self.hosts.network.reset_connections(self.choose.choice([source, destination]))
        if fault == "cut":
            self.hosts.network.isolate(destination)
        if fault == "cancel":
            return fault, self.ferry.spawn(FERRY, "cancel", source, inside=self.hosts.network.inside("head"))
        return fault, None

    def drain(self, number):
        source = self.mates.nodes()[0]
        destination = self.choose.choice([name for name in self.hosts.names if name != source])
        self.mates.job.ferry("undrain", destination).ok()
        drain = self.mates.part(source, destination)
        self.disturb(source, destination, number == 0)
        point = self.go_to_random_point(drain)
        if number == DRAINS - 1 or self.choose.random() < 0.1:
            return self.end(point, source, destination)
        fault, command = self.strike(source, destination)
        print(f"drain {number}: {source} to {destination}, {fault} at {point}")
        self.hosts.holds.disarm(point)
        if fault == "cut":
            time.sleep(self.choose.choice([0.3, 4]))
            self.hosts.network.heal()
        assert drain.wait().status in (0, 1)
        if command:
            command.wait()
        self.hosts.shell(destination, f"rm -f {FILLER}")
        wait_until(lambda: len(set(self.mates.nodes())) == 1, "the group to be on one node")
        self.mates.wait_for_steps()
        self.mates.wait_for_open_gates()
        return False

    def end(self, point, source, destination):
        victim = self.choose.choice([None, None, source, destination])
        print(f"the end: {source} to {destination}, {f'{victim} loses power' if victim else 'a stop'} at {point}")
        self.hosts.shell(destination, f"rm -f {FILLER}; sync -f .")
        if victim:
            self.hosts.power_off(victim)
        self.ferry.spawn(FERRY, "stop", inside=self.hosts.network.inside("head"))
        self.hosts.holds.disarm(point)
        assert self.mates.job.wait().status in (125, 143)
        if victim:
            self.hosts.network.reconnect(victim)
            self.hosts.start_agent(victim)
        self.hosts.command("recover", "--key", self.ferry.root / "key")
        return True

    def check_files(self):
        synced = [str(step) for step in range(self.synced_steps)]
        for rank in range(RANKS):
            assert self.hosts.shell("host0", f"cat restart.{rank}") == self.letter * RESTART_BYTES
            names = self.hosts.shell("host0", f"find . -name 'log.{rank}*' ! -path '*/.ferry-*'").split()
            names = names if self.has_script else [f"log.{rank}"]
            logs = [self.hosts.shell("host0", f"cat {name}") for name in names]
            assert synced in [log.split()[: len(synced)] for log in logs]


@pytest.mark.privileged
def test_no_job_hangs_and_every_name_has_what_was_last_synced(ferry, namespaces, seed, record_property):
    job = RandomJob(ferry, seed)
    assert any(job.drain(number) for number in range(DRAINS))
    assert "Traceback" not in job.mates.job.stderr
    job.check_files()
    lines = {"drains in waves": ": wave 1, ranks", "calls held": "the gate holds", "ways back": "have left come back",
             "turns forward": "try again to follow"}
    record_property("tally", {name: job.mates.log().count(line) for name, line in lines.items()})
