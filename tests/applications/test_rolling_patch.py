"""LAMMPS gives mpirun's results through a roll of all its nodes, under ssh and under Slurm.

Eight nodes with a rank each and one spare have the working directory on disks of their own. Every
machine loses power and returns with another C library, but for two that are replaced by others.
Halfway through, the host of the launcher and of the roll reboots.
"""

import os
import re
import signal
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, Ferry, wait_until
from harness.admin import Turns, start_under_salloc
from harness.disks import Disk
from harness.ferry import Job
from harness.other_c_library import LIBRARIES, unpack_other_c_library
from harness.processes import Running, is_alive, send_signal
from harness.slurm import Slurm
from harness.sshd import SshHosts

RANKS, NODES = 8, 9
SUCCESSORS = {2: 9, 5: 10}  # by the numbers of the machines
LAUNCHER_REBOOTS_AT = 3
MELT = (SOURCE / "tests/programs/applications/melt.lammps").read_text()
# Each rank appends to a dump of its own.
INPUT = MELT.replace("label again", "dump own all atom 2000 atoms.%.dump\nlabel again")


def lammps(rounds: int) -> list[object]:
    return ["lmp", "-in", "melt.in", "-log", "none", "-var", "rounds", rounds, "-var", "steps", 200]


def rounds_in(output: str) -> list[str]:
    return re.findall(r"^round .*\n", output, re.MULTILINE)


class SshSite:
    def __init__(self, ferry: Ferry, machines: int) -> None:
        self._hosts = ferry.own(SshHosts(ferry, machines))
        self.network, self.names = self._hosts.network, self._hosts.names
        self.environment: dict[str, str] = {}
        self.power_off, self.boot = self._hosts.power_off, self._hosts.power_on

    def start(self, directory: Path, *arguments: object) -> Job:
        return self._hosts.start("--host", f"host[0-{NODES - 1}]", *arguments, cwd=directory).wait_running()


class SlurmSite:
    def __init__(self, ferry: Ferry, machines: int) -> None:
        self._slurm = ferry.own(Slurm(ferry, machines, cores=[",".join(map(str, os.sched_getaffinity(0)))] * machines))
        self.network, self.names = self._slurm.network, list(self._slurm.hosts)
        self.environment = self._slurm.environment()
        self.boot = self._slurm.boot

    def power_off(self, node: str) -> None:
        self._slurm.power_off(node)
        wait_until(lambda: not self._slurm.processes_on(node), f"{node} to be off")
        self._slurm.set_state(node, "DOWN")

    def start(self, directory: Path, *arguments: object) -> Job:
        return start_under_salloc(self._slurm, NODES, "--rejoin", "auto", *arguments, cwd=directory)


class Machines:
    """Machine N is the network's hostN, whatever the job calls it."""

    def __init__(self, ferry: Ferry, site: SshSite | SlurmSite) -> None:
        self.ferry, self.site, self.hosts = ferry, site, site.network.hosts
        self.directory, self.images = (ferry.make_directory(ferry.root / name) for name in ("disk", "images"))
        (self.images / "melt.in").write_text(INPUT)
        self.disks = [
            Disk(self.hosts[f"host{number}"], self.directory, ferry.make_directory(self.images / str(number)))
            for number in range(len(site.names))
        ]
        self.hosts["host0"].shell(f"cp {self.images}/melt.in {self.directory}; sync -f {self.directory}")
        self._mount_c_library = unpack_other_c_library(ferry.make_directory(self.images / "libc"))
        self._services = set(site.network.processes("head"))

    def log_in(self, *arguments: object) -> Running:
        return self.ferry.spawn(FERRY, *arguments, inside=self.site.network.inside("head"), env=self.site.environment)

    def patch(self, number: int) -> None:
        self.hosts[f"host{number}"].shell(self._mount_c_library)
        assert self.read(number, LIBRARIES / "libc.so.6") != (LIBRARIES / "libc.so.6").read_bytes()

    def power_off(self, number: int) -> None:
        self.site.network.isolate(f"host{number}")
        self.disks[number].die()
        self.site.power_off(self.site.names[number])
        self.disks[number].remount()

    def reboot_head(self) -> None:
        """Slurm's controller shares the namespace, and stands for another machine."""
        victims = set(self.site.network.processes("head")) - self._services
        send_signal(victims, signal.SIGSTOP)
        send_signal(victims, signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, victims)), "the launcher's host to be off")

    def read(self, number: int, path: Path) -> bytes:
        return Path(f"/proc/{self.hosts[f'host{number}'].pid}/root{path}").read_bytes()


@pytest.mark.privileged
@pytest.mark.parametrize("kind", [SshSite, SlurmSite], ids=["ssh", "slurm"])
def test_a_roll_of_all_nodes_leaves_the_results_as_they_are(ferry: Ferry, kind: type[SshSite | SlurmSite]) -> None:
    site = kind(ferry, NODES + len(SUCCESSORS))
    machines, turns = Machines(ferry, site), Turns(ferry)
    job = site.start(
        machines.directory,
        "-n",
        RANKS,
        "--spares",
        1,
        "--bind-to",
        "none",
        "--same-everywhere",
        machines.images,
        *lammps(10**9),
    )
    launchers: list[Running] = [job]
    command = "roll", "--reboot", "--exec", turns.command
    roll = machines.log_in(*command)
    for _ in range(NODES):
        node = turns.take(roll)
        number = site.names.index(node)
        machines.power_off(number)
        machines.patch(SUCCESSORS.get(number, number))
        if number in SUCCESSORS:
            machines.log_in("replace", node, site.names[SUCCESSORS[number]]).wait().ok()
        turns.end(node)
        if number == LAUNCHER_REBOOTS_AT:
            roll.wait_for_output(f"{node}: waiting for its reboot")
            machines.reboot_head()
            launchers.append(machines.log_in("attach"))
            roll = machines.log_in(*command)
        if number not in SUCCESSORS:
            site.boot(node)
    roll.wait().ok()
    assert sorted(turns.nodes()) == sorted(site.names[:NODES])
    homes = [SUCCESSORS.get(number, number) for number in range(NODES)]
    status = job.status()
    assert [node["name"] for node in status["nodes"]] == [site.names[number] for number in homes]
    assert sorted(len(node["ranks"]) for node in status["nodes"]) == [0] + [1] * RANKS

    launchers[-1].wait_for_output("\nround ", launchers[-1].stdout.count("\nround ") + 2)
    Path(f"/proc/{status['ranks'][0]['pid']}/cwd/stop").touch()
    launchers[-1].wait().ok()
    # What the first launcher had written but not yet acknowledged comes again.
    printed = list(dict.fromkeys(line for launcher in launchers for line in rounds_in(launcher.stdout)))
    native = ferry.mpirun("-n", RANKS, *lammps(len(printed)), cwd=machines.images, timeout=None).ok()
    assert printed == rounds_in(native.stdout)
    for rank in range(RANKS):
        dump = f"atoms.{rank}.dump"
        assert machines.read(homes[rank], machines.directory / dump) == (machines.images / dump).read_bytes(), dump
