"""A Slurm site whose nodes have owners, and which ordinary users share."""

import re
from pathlib import Path
from threading import Lock

from .ferry import as_user
from .paths import FERRY
from .processes import Finished, wait_until
from .slurm import CPUS, Slurm

GRACE_SECONDS = 60
FIRST_UID = 4200


class User:
    def __init__(self, site: "SharedSite", uid: int) -> None:
        self.site, self.uid = site, uid
        self.home = site.ferry.root / f"user{uid}"

    def command(self, *words: object) -> Finished:
        """On the login node."""
        variables = f"HOME={self.home}", f"FERRY_HOME={self.home}/.ferry", f"SCRATCH={self.site.scratch}"
        return self.site.command(*as_user(self.uid), "env", f"--chdir={self.home}", "--unset=TMPDIR", *variables,
                                 *words)

    def write(self, name: str, text: str) -> Path:
        (self.home / name).write_text(text)
        (self.home / name).chmod(0o755)
        return self.home / name

    def read(self, name: str) -> str:
        return (self.home / name).read_text() if (self.home / name).exists() else ""

    def ferry_sbatch(self, *words: object) -> str:
        return self.command(FERRY, "sbatch", "--parsable", *words).ok().stdout.strip()

    def hosts_of_ranks(self) -> list[str]:
        """Empty unless exactly one job runs."""
        status = self.command(FERRY, "status", "--json")
        runs = status.status == 0 and status.json()["state"] == "running"
        return [rank["node"] for rank in status.json()["ranks"]] if runs else []


class SharedSite(Slurm):
    """The last node is in the partition `service`. Jobs of the partition `owner` preempt those on any other.

    Each node has a `scratch` of its own.
    """

    def __init__(self, ferry, count: int, users: int = 1, hardware: str = f"CPUs={CPUS}", **options) -> None:
        self._count, self._switching = count, Lock()
        self.scratch = ferry.root / "scratch"
        self.scratch.mkdir()
        ferry.environment["PATH"] += f":{FERRY.parent}"
        self._accounts = ferry.root / "passwd"
        uids = range(FIRST_UID, FIRST_UID + users)
        self._accounts.write_text(Path("/etc/passwd").read_text() + "".join(
            f"user{uid}:*:{uid}:{uid}::{ferry.root}/user{uid}:/bin/bash\n" for uid in uids))
        super().__init__(ferry, count + 1, hardware, **options)
        self.nodes = list(self.hosts)[:count]
        self.users = [User(self, uid) for uid in uids]
        for user in self.users:
            ferry.execute("install", "-d", "-o", user.uid, "-g", user.uid, user.home).ok()

    def _start_controller(self) -> None:
        for directory in self.ferry.root, self._directory:
            directory.chmod(0o755)
        for name, host in self.network.hosts.items():
            host.shell(f"mount --bind {self._accounts} /etc/passwd")
            self._empty_scratch(name)
        nodes = f"Nodes=n[0-{self._count - 1}]"
        settings = self._directory / "slurm.conf"
        text = settings.read_text().replace("batch_sched_delay=0", "batch_sched_delay=0,sched_interval=1")
        text = re.sub(f"(NodeHostname=host{self._count}) .*", r"\1 CPUs=32 RealMemory=32000", text)
        settings.write_text(text.replace("Nodes=ALL", f"{nodes} GraceTime={GRACE_SECONDS}") + f"""
            PreemptType=preempt/partition_prio
            PreemptMode=CANCEL
            PartitionName=owner {nodes} PriorityTier=10 PreemptMode=off
            PartitionName=service Nodes=n{self._count} PreemptMode=off DefMemPerCPU=1000
            """)
        super()._start_controller()

    def _empty_scratch(self, host: str) -> None:
        self.network.hosts[host].shell(f"mount -t tmpfs -o mode=1777 scratch {self.scratch}")

    def errors(self) -> str:
        """The end of what the users' last jobs have printed on their standard error."""
        files = sorted(self.ferry.root.glob("user*/err*"), key=lambda path: path.stat().st_mtime)
        return "".join(f"{path}:\n{path.read_text()[-3000:]}" for path in files[-10:])

    def __exit__(self, *error):
        print(self.errors())
        super().__exit__(*error)

    def state_of(self, node: str) -> str:
        return self.command("sinfo", "-hp", "all", "-n", node, "-o", "%T").stdout.strip()

    def jobs(self, *options: str) -> list[str]:
        return self.command("squeue", "-ho", "%A", *options).ok().stdout.split()

    def outcome_of(self, job: str) -> str:
        """Its state, status and signal. Empty until it has ended."""
        if job in self.jobs():
            return ""
        words = dict(word.split("=", 1) for word in self.command("scontrol", "show", "job", job).stdout.split()
                     if "=" in word)
        return f"{words['JobState']} {words['ExitCode']}"

    def claim(self, node: str) -> str:
        """Submits the owner's job, which keeps the node until it is cancelled."""
        return self.command("sbatch", "--parsable", "-p", "owner", "-w", node, "--exclusive", "-o", "/dev/null",
                            "--wrap", "sleep infinity").ok().stdout.strip()

    def switch_off_and_on(self, node: str, wipes: bool = True) -> None:
        """Waits until a node in DRAIN is free. It ends up in service again."""
        wait_until(lambda: self.state_of(node) == "drained", f"{node} to be free")
        with self._switching:
            self.power_off(node)
            if wipes:
                self._empty_scratch(self.hosts[node])
            self.boot(node)
