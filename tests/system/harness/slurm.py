"""Real munged, slurmctld and slurmd, with a Network host for each node and one for the controller."""

import os
import time

from .freezer import Freezer, has_freezer
from .network import Network
from .processes import kill_all, processes_with, wait_until

CPUS = 2
TASK_CGROUP = "FERRY_TEST_TASK_CGROUP" in os.environ  # see scripts/with-cgroups


class Slurm:
    """The nodes n0, n1, ... are the hosts host0, host1, ...: their names in Slurm do not resolve."""

    def __init__(self, ferry, count, hardware=f"CPUs={CPUS}", cores=None, binds=False, proctrack=None, settings=""):
        """With `cores`, each node runs on its own one of those, and Slurm binds only if `binds`.

        `proctrack` is cgroup by default, as at most sites. Without the freezer it is pgid, which signals the same processes.
        """
        self._proctrack = proctrack or ("cgroup" if has_freezer() else "pgid")
        self.ferry, self._settings = ferry, settings
        self.hosts = {f"n{index}": f"host{index}" for index in range(count)}
        wrappers = {host: ["taskset", "--cpu-list", str(core)] for host, core in zip(self.hosts.values(), cores or [])}
        self.network = Network([*self.hosts.values(), "head"], wrappers=wrappers)
        self.network.publish_names(ferry.root / "hosts")
        self._directory = ferry.make_directory(ferry.root / "slurm")
        self._environment = {"SLURM_CONF": str(self._configure(hardware, binds or not cores)), "SLURM_TEST": str(self._directory)}
        self._freezer = self._make_freezer() if self._proctrack == "cgroup" and not TASK_CGROUP else None
        self._start_munge()
        self._start_controller()
        for node, host in self.hosts.items():
            self._start(host, "slurmd", "-D", "-N", node)
        wait_until(lambda: set(self.command("sinfo", "-hNo", "%T").stdout.split()) == {"idle"},
                   "Slurm's nodes to be idle")

    def _configure(self, hardware, binds):
        directory = self._directory
        if TASK_CGROUP:
            hardware = f"RealMemory=2000 {hardware}"
            (directory / "cgroup.conf").write_text(
                "CgroupPlugin=cgroup/v1\nConstrainCores=yes\nConstrainRAMSpace=yes\nConstrainDevices=yes\n")
        nodes = "".join(f"NodeName={node} NodeHostname={host} {hardware}\n"
                        for node, host in self.hosts.items())
        (directory / "slurm.conf").write_text(f"""
            ClusterName=test
            SlurmctldHost=head
            AuthInfo=socket={directory}/munge
            StateSaveLocation={directory}/state
            SlurmctldPidFile={directory}/slurmctld.pid
            SlurmdPidFile={directory}/%n.pid
            SlurmdSpoolDir={directory}/%n
            SlurmdParameters=config_overrides
            SelectType=select/cons_tres
            SchedulerParameters=batch_sched_delay=0
            ProctrackType=proctrack/{self._proctrack}
            TaskPlugin=task/{"affinity" if binds else "none"}{",task/cgroup" * TASK_CGROUP}
            JobAcctGatherType=jobacct_gather/linux
            MailProg=/bin/true
            {self._settings}
            {nodes}
            PartitionName=all Nodes=ALL Default=YES
            """)
        return directory / "slurm.conf"

    def _make_freezer(self):
        freezer, mounts = Freezer(), self._directory / "cgroup"
        (self._directory / "cgroup.conf").write_text(f"CgroupPlugin=cgroup/v1\nCgroupMountpoint={mounts}\n")
        for host in self.hosts.values():
            self.network.hosts[host].shell(f"mkdir -p {mounts}/freezer; mount --bind {freezer.path} {mounts}/freezer")
        return freezer

    def _start_munge(self):
        directory = self._directory
        (directory / "munge.key").write_bytes(os.urandom(128))
        (directory / "munge.key").chmod(0o600)
        files = [f"--{kind}-file={directory}/munge.{kind}" for kind in ("key", "pid", "seed")]
        munged = self._start("head", "munged", "--foreground", "--force",
                             f"--socket={directory}/munge", *files)
        munged.wait_for((directory / "munge").exists, "munged")

    def _start_controller(self) -> None:
        self._start("head", "slurmctld", "-D")

    def _start(self, host, *command):
        return self.ferry.spawn(*command, inside=self.network.inside(host), env=self._environment)

    def environment(self) -> dict[str, str]:
        """What a program needs to find this Slurm."""
        return dict(self._environment)

    def command(self, *command):
        return self.ferry.execute(*command, inside=self.network.inside("head"),
                                  env=self._environment)

    def submit(self, *arguments):
        """The `sbatch --wait` of a job whose output goes to the files out and err."""
        return self._start("head", "sbatch", "--wait", "--output=out", "--error=err", *arguments)

    def log_in(self, *command):
        """A program on the login node, in the background."""
        return self._start("head", *command)

    def state_of(self, node):
        return self.command("sinfo", "-hn", node, "-o", "%T").stdout.strip()

    def set_state(self, node, state):
        self.command("scontrol", "update", f"NodeName={node}", f"State={state}", "Reason=test").ok()

    def processes_on(self, node):
        """slurmstepd leaves slurmd's family, but not its network."""
        return self.network.processes(self.hosts[node])

    def power_off(self, node):
        self.network.isolate(self.hosts[node])
        kill_all(lambda: self.processes_on(node), f"{node} to be off")

    def power_on(self, node, *options):
        """A node that was set to DOWN stays out of service until it is set to RESUME."""
        def started():
            return self.command("scontrol", "show", "node", node).ok().stdout.split("SlurmdStartTime=")[1].split()[0]
        before = started()
        wait_until(lambda: time.strftime("%FT%T") != before, "the next second")
        self.network.reconnect(self.hosts[node])
        slurmd = self._start(self.hosts[node], "slurmd", "-D", "-c", "-N", node, *options)
        slurmd.wait_for(lambda: started() not in (before, "None"), f"slurmd on {node} to register")

    def reboot(self, node: str) -> None:
        """With a loss of power, for which Slurm takes the node out of its allocations."""
        self.power_off(node)
        self.set_state(node, "DOWN")
        self.boot(node)

    def boot(self, node: str) -> None:
        """As power_on() with a new boot id, and the node is in service again."""
        self.network.make_private(self.hosts[node], "/run")
        self.network.renew_boot_id(self.hosts[node])
        self.power_on(node)
        self.set_state(node, "RESUME")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self._freezer:
            self._freezer.thaw()
        kill_all(lambda: self.network.processes(*self.hosts.values()) + processes_with("SLURM_TEST", self._directory),
                 "Slurm and its jobs to end")
        self.network.close()
        if self._freezer:
            self._freezer.close()
