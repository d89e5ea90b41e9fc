"""One test's view of the lab. It mirrors Ferry and Cluster of the system tests."""

import itertools
import os
import secrets
from pathlib import Path

from harness import Ferry
from harness.cluster import PORT
from harness.processes import Running

from .guest import Machine
from .image import SCRIPTS
from .pool import USER_ID, on_each

DISK = Path("/ferry-lab/disk")
EXPORT = DISK / "export"
AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
# Every guest gets these from this machine over 9p, where a search for local files takes many minutes.
SAME_EVERYWHERE = [word for path in sorted(Path("/").iterdir())
                   if path.is_dir() and not path.is_symlink() and path.name not in ("dev", "proc", "run", "sys")
                   for word in ("--same-everywhere", path)]


class LabFerry(Ferry):
    """Runs commands as an ordinary user, on the head unless `inside` names another guest.

    The test and all guests share `root`. Each guest has a `directory`, `home` and `temporary` of its
    own, on its local disk, and the test reaches those only through commands.
    """

    def __init__(self, lab):
        self._lab = lab
        self.limits = []  # options of prlimit, for all later commands
        super().__init__(parent=lab.share)
        self.local = DISK / self.root.name
        self.home, self.temporary, self.directory = (self.local / name for name in ("home", "tmp", "work"))
        self._variables = {"FERRY_HOME": self.home, "HOME": self.directory, "TMPDIR": self.temporary,
                           "USER": "user", "PATH": "/usr/sbin:/usr/bin", "OMP_NUM_THREADS": 1,
                           **{name: os.environ[name] for name in ["FERRY_LOG"] if name in os.environ}}

    def give(self, path):
        os.chown(path, USER_ID, -1)
        return path

    def spawn(self, *command, inside=(), env=None, cwd=None, kind=Running, **options):
        variables = [f"{name}={value}" for name, value in {**self._variables, **(env or {})}.items()]
        limits = ["prlimit", *self.limits] if self.limits else []
        words = [*(inside or self._lab.head.inside), *limits, *AS_USER, "env", "--ignore-environment",
                 f"--chdir={cwd or self.directory}", *variables, *command]
        return kind(words, self._log_stem(command), env=self.environment, **options)


class Site:
    """Nodes host0, host1, ... with running agents, and the head. `hosts` maps names to Guests.

    `machines` is a count of default machines, or one Machine for each node.
    `huge_pages` reserves that many pages of 2 MB on each node: one number, or one for each node.
    """

    def __init__(self, ferry, lab, *machines, slots=16, agent_env=None, huge_pages=0):
        self.ferry = ferry
        guests = lab.borrow([Machine()] * machines[0] if isinstance(machines[0], int) else machines)
        self.names = [f"host{index}" for index in range(len(guests))]
        self.hosts = {"head": lab.head, **dict(zip(self.names, guests))}
        self.agents = {}
        self._slots, self._agent_env = slots, agent_env
        self._huge_pages = dict(zip(self.names, itertools.repeat(huge_pages)
                                    if isinstance(huge_pages, int) else huge_pages))
        self._key, self._hostfile = ferry.root / "key", ferry.root / "hostfile"
        self.run_options = ["--launcher", "none", "--key", self._key, "--hostfile", self._hostfile, *SAME_EVERYWHERE]
        self._mounts = itertools.count()

    def __enter__(self):
        self._key.write_text(secrets.token_hex(32))
        self.ferry.give(self._key).chmod(0o600)
        self._hostfile.write_text("".join(f"{name} slots={self._slots} port={PORT}\n" for name in self.names))
        try:
            on_each(self.hosts, self._prepare)
            on_each(self.names, self.start_agent)
        except BaseException:
            self.__exit__()
            raise
        return self

    def _prepare(self, name):
        ferry = self.ferry
        names = "".join(f"{guest.address} {other}\n" for other, guest in self.hosts.items())
        self.hosts[name].change(
            f"echo {name} >/proc/sys/kernel/hostname; printf '127.0.0.1 localhost\n{names}' >/etc/hosts\n"
            f"echo {self._huge_pages.get(name, 0)} >/proc/sys/vm/nr_hugepages\n"
            f"install -d -o user -g user -m 700 {ferry.local} {ferry.home} {ferry.temporary} {ferry.directory}",
            undo=f"rm -rf {ferry.local}; find /dev/shm /dev/hugepages -mindepth 1 -delete")

    def start_agent(self, name, wrapper=()):
        """`wrapper` is a command, such as numactl, that the agent runs under."""
        agent = self.agents[name] = self.ferry.spawn(
            *wrapper, self.ferry.program, "agent", "--listen", f"0.0.0.0:{PORT}", "--key", self._key,
            inside=self.hosts[name].inside, env=self._agent_env)
        agent.wait_for(lambda: f":{PORT}" in agent.stderr, f"{name} to listen")

    def nfs(self, version, options=""):
        """Mounts the test's NFS directory on every host, and returns its path. `version` is 3 or 4.

        Every call gives a new mount of the same directory. The head serves it, with root_squash.
        """
        start, head = (SCRIPTS / "start-nfs").read_text(), self.hosts["head"]
        head.shell(start, "server", EXPORT)
        head.change(f"install -d -o user -g user {self.exported}", undo=f"rm -rf {self.exported}")
        point = Path(f"/ferry-lab/nfs{version}-{next(self._mounts)}")
        remote = {3: self.exported, 4: f"/{self.exported.name}"}[version]

        def mount(guest):
            guest.shell(start, "client")
            guest.change(f"mkdir -p {point}; mount -t nfs -o vers={version},{options} "
                         f"{head.address}:{remote} {point}", undo=f"umount {point}")
        on_each(self.hosts.values(), mount)
        return point

    @property
    def exported(self):
        """The NFS directory on the head's disk, where no client's cache is in the way."""
        return EXPORT / self.ferry.root.name

    def start_rdma(self, *names):
        """Gives these nodes, or all, a software RDMA device (Soft-RoCE), each with another name.

        It has the interface `roce` to itself, which can go down while TCP goes on.
        """
        def add(name):
            guest = self.hosts[name]
            guest.change("modprobe --all crc32_generic macvlan rdma_rxe ib_uverbs rdma_ucm\n"
                         # Or eth0 would answer for the device's address too, and take its packets.
                         "echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore\n"
                         "ip link add roce link eth0 type macvlan mode bridge; ip link set roce up\n"
                         f"ip address add 10.202.0.{guest.number + 1}/24 dev roce",
                         undo=f"rdma link delete rxe_{name}; ip link delete roce")
            return int(guest.shell(f"rdma link add rxe_{name} type rxe netdev roce; rdma dev").split(":")[0])

        # On real nodes all first devices have the same index, which libibverbs mistakes for identity.
        def renumber(name):
            self.hosts[name].shell(
                f"until rdma dev | grep -q '^{highest}:'; do\n"
                f"  rdma link delete rxe_{name}; rdma link add rxe_{name} type rxe netdev roce\n"
                "done; chmod 666 /dev/infiniband/*")
        highest = max(on_each(names or self.names, add))
        on_each(names or self.names, renumber)
        self.ferry.limits.append("--memlock=unlimited")
        on_each(self.names, lambda name: self.hosts[name].shell(
            "for pid in $(pgrep -U user); do prlimit --pid $pid --memlock=unlimited; done"))

    def rdma_packets(self, name):
        """How many that node's device has sent."""
        return int(self.hosts[name].shell("cat /sys/class/infiniband/*/ports/1/hw_counters/sent_pkts"))

    def start(self, *arguments, on="head", env=None, **options):
        """`ferry run` on all the nodes. Only the agents have a TMPDIR, which the ranks inherit."""
        options["env"] = {"TMPDIR": "", **(env or {})}
        # The default working directory is on each guest's own disk, and tests move ranks one by one.
        parted = () if "cwd" in options else ("--accept", "local-sharing")
        return self.ferry.start(*self.run_options, *parted, *arguments, inside=self.hosts[on].inside, **options)

    def command(self, *arguments, on="head", **options):
        return self.ferry.command(*arguments, inside=self.hosts[on].inside, **options)

    def shell(self, name, script, **options):
        """Runs the script on that host as the user, and returns its output. It must succeed."""
        return self.ferry.execute("sh", "-ec", script, inside=self.hosts[name].inside, **options).ok().stdout

    def kill(self, name):
        """Ends all the user's processes on that host, the agent too."""
        self.hosts[name].shell("while pkill -KILL -U user; do sleep 0.05; done")

    def _give_back(self, names):
        """A guest that cannot be cleaned is switched off, and the lab boots another."""
        def clean(name):
            try:
                self.kill(name)
                self.hosts[name].undo_changes()
            except Exception as error:
                print(f"switching {name} off: {error}")
                self.hosts[name].power_off()
        on_each([name for name in names if self.hosts[name].is_running()], clean)

    def __exit__(self, *_):
        self._give_back(self.names)
        self._give_back(["head"])
