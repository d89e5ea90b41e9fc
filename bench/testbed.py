"""Nodes with cores of their own behind capped links, and three ways to start a job there."""

import contextlib
import itertools
import json
import os
import re
import sys
from dataclasses import dataclass
from pathlib import Path

from harness import BUILD, SOURCE, Cluster, Ferry, example
from harness.other_mpis import OtherMpi
from harness.slowness import busy_loops
from memory_groups import entering, limit_memory, memory_groups

NODES = ["host0", "host1", "host2"]
# Small messages prevail, as in ocean models. An even mix at 40,000 a second would fill 10 Gbit/s.
HALOS = ["--neighbours", 26, "--min-size", "1K", "--max-size", "130K", "--mostly-small",
         "--busy-ranks", 1, "--busy-factor", 2]
# Left to themselves, some find that the nodes are one machine and share memory between them.
OVER_THE_LINK = {"mpich": {"MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp"},
                 "intel": {"FI_PROVIDER": "tcp", "I_MPI_PIN": "0"},
                 "openmpi5": {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,sm,tcp"}}
# Open MPI has two ways to share memory. Which is better depends on the kernel and the messages.
SINGLE_COPY = {"mpirun": "cma", "mpirun-two-copies": "none"}
UNCAPPED = "uncapped"
LONGEST_RUN_SECONDS = 3600
FRAME_BYTES, PAYLOAD_BYTES = 1514, 1448  # of TCP on Ethernet, as the cap counts them


@dataclass(frozen=True)
class Layout:
    ranks: int
    nodes: int

    @property
    def slots(self):
        return -(-self.ranks // self.nodes)

    @property
    def hosts(self):
        return ",".join(f"{name}:{self.slots}" for name in NODES[:self.nodes])


def share_out_cores(wanted, node_count):
    """A smaller machine gives each node less. One too small to divide lends all its cores to all."""
    cores = sorted(os.sched_getaffinity(0))
    shares = [min(count, count * len(cores) // sum(wanted)) for count in wanted or []]
    if min(shares, default=0) < 2:
        return {f"host{index}": cores for index in range(node_count)}
    bounds = itertools.pairwise(itertools.accumulate(shares, initial=0))
    return {f"host{index}": cores[first:end] for index, (first, end) in enumerate(bounds)}


def reported(run, name):
    """The value in a line `NAME VALUE` of a program's output."""
    return re.search(rf"^{name} (\S+)$", run.stdout, re.MULTILINE)[1]


class Testbed(contextlib.ExitStack):
    """`link` is in Gbit/s, or UNCAPPED. `slots` and `cores` have a number for each node."""

    def __init__(self, link, build, mpi_name=None, slots=(32, 32, 32), cores=(8, 8, 8), links=1,
                 own_disks=False, memory_in_use=0, as_user=False):
        super().__init__()
        self._as_user = as_user
        self.link_gbit = float("inf" if link == UNCAPPED else link)
        self.cores = share_out_cores(cores, len(slots))
        self._memory_in_use = memory_in_use
        try:
            self._groups = self.enter_context(memory_groups(NODES[1:])) if memory_in_use else {}
            rate = None if link == UNCAPPED else f"{link}gbit"
            self._start_nodes(rate, build, mpi_name, slots, own_disks)
            for number in range(1, links):
                self.network.add_network(number, rate=rate)
        except BaseException:
            self.__exit__(*sys.exc_info())
            raise

    def _start_nodes(self, rate, build, mpi_name, slots, own_disks):
        # mpirun's stand-in for ssh must be allowed to enter the nodes.
        self.ferry = self.enter_context(Ferry(privileged=not self._as_user, program=build / "bin/ferry"))
        self.mpi = mpi_name and OtherMpi(self.ferry, mpi_name)
        self.traffic, self.micro = self._programs()
        pinning = {name: ["taskset", "--cpu-list", ",".join(map(str, cores))]
                   for name, cores in self.cores.items()}
        for name, group in self._groups.items():
            pinning[name] += entering(group)
        self._disk = disk = self.ferry.make_directory(self.ferry.root / "disk") if own_disks else None
        self.cluster = self.ferry.own(Cluster(self.ferry, len(slots), slots=list(slots), rate=rate,
                                              wrappers=pinning, private_directory=disk))
        self.network = self.cluster.network
        self._remote_shell = self._write_remote_shell()

    def with_open_log(self, command: list) -> list:
        """On nodes with their own disks, each rank keeps a file of its own open there."""
        script = f'exec 9>>{self._disk}/log.$FERRY_RANK; echo started >&9; exec "$@"'
        return ["sh", "-c", script, "sh", *command] if self._disk else command

    def method_options(self, method):
        """None for a build from before there was a choice."""
        has_choice = method and "--method" in self.ferry.command("drain", "--help").stdout
        return ["--method", method] if has_choice else []

    def log_of(self, name):
        path = self.ferry.home / f"logs/{name}.log"
        return path.read_text(errors="replace").splitlines() if path.exists() else []

    def _programs(self):
        if not self.mpi:
            return example("traffic"), BUILD / "bench/micro"
        return self.mpi.example("traffic"), self.mpi.compile("micro", [SOURCE / "bench/micro.c"])

    def _write_remote_shell(self):
        script = self.ferry.root / "enter"
        cases = "".join(f'{name}) exec {" ".join(self.network.inside(name))} sh -c "$*";;\n'
                        for name in NODES)
        script.write_text("#!/bin/sh\nwhile [ ${1#-} != $1 ]; do shift; done\n"
                          f"host=$1; shift\ncase $host in\n{cases}esac\n")
        script.chmod(0o700)
        return script

    def ranks_per_node(self):
        """For runs in which each rank should have a core."""
        return min(4, max(1, len(set().union(*self.cores.values())) // len(NODES)))

    def pinned(self, layout, command):
        """The command with each rank on a core of its own, the same under every contestant."""
        cores = []
        for name in NODES:
            cores += [core for core in self.cores[name] if core not in cores][:layout.slots]
        if len(cores) < layout.ranks or min(map(len, self.cores.values())) < layout.slots:
            return command
        return [SOURCE / "bench/pin", ",".join(map(str, cores[:layout.ranks])), *command]

    def start(self, contestant, layout, *command):
        """No launcher binds ranks, since mpirun would pick another node's cores."""
        common = ["-n", layout.ranks, "--bind-to", "none"]
        if contestant in SINGLE_COPY and self.mpi:
            return self._start_other_mpiexec(layout, *command)
        if contestant in SINGLE_COPY:
            return self._start_mpirun(layout, SINGLE_COPY[contestant], *common, *command)
        native = ["--native"] if contestant == "native" else []
        return self.cluster.start(*native, "--spares", len(NODES) - layout.nodes, *common, *command,
                                  env=OVER_THE_LINK[self.mpi.name] if native and self.mpi else {})

    def _start_other_mpiexec(self, layout, *command):
        shell, names = self._remote_shell, ",".join(NODES[:layout.nodes])
        options = {"mpich": ["-launcher", "rsh", "-launcher-exec", shell, "-hosts", layout.hosts],
                   "intel": ["-bootstrap", "ssh", "-bootstrap-exec", shell, "-ppn", layout.slots,
                             "-hosts", names],
                   "openmpi5": ["--allow-run-as-root", "--bind-to", "none", "--prtemca",
                                "plm_ssh_agent", shell, "--prefix", self.mpi.prefix, "--host",
                                layout.hosts]}
        return self.ferry.spawn(
            "mpiexec", *options[self.mpi.name], "-n", layout.ranks, *command,
            env={"PATH": f"{self.mpi.prefix}/bin:/usr/bin:/bin", **OVER_THE_LINK[self.mpi.name]},
            inside=self.network.inside("head"))

    def _start_mpirun(self, layout, single_copy, *arguments):
        cores = set().union(*(self.cores[name] for name in NODES[:layout.nodes]))
        return self.ferry.spawn(
            "mpirun.openmpi", "--allow-run-as-root",
            "--host", layout.hosts,
            "--mca", "plm_rsh_agent", self._remote_shell, "--mca", "plm_rsh_no_tree_spawn", 1,
            "--mca", "pml", "ob1", "--mca", "btl", "self,vader,tcp",
            "--mca", "btl_vader_single_copy_mechanism", single_copy,
            "--mca", "mpi_yield_when_idle", int(layout.ranks > len(cores)),
            *arguments, inside=self.network.inside("head"))

    def processes_named(self, name):
        def is_named(pid):
            with contextlib.suppress(OSError):
                return Path(f"/proc/{pid}/comm").read_text() == f"{name}\n"
        return list(filter(is_named, self.ferry.processes()))

    def wire_seconds(self, byte_count):
        return 8 * byte_count / (self.link_gbit * 1e9)

    def raw_copy_seconds(self, byte_count, source, destination, share=1):
        """The wire's time, with its headers. With no cap, it is scaled up from a copy of that share of the bytes."""
        if seconds := self.wire_seconds(byte_count):
            return seconds * FRAME_BYTES / PAYLOAD_BYTES
        server = self.ferry.spawn("iperf3", "--server", "--one-off", "--forceflush",
                                  inside=self.network.inside(destination))
        server.wait_for_output("listening")
        copy = self.ferry.execute("iperf3", "--client", destination, "--bytes",
                                  int(share * byte_count), "--parallel", 4, "--json",
                                  inside=self.network.inside(source), timeout=LONGEST_RUN_SECONDS).ok()
        server.wait()
        return 8 * byte_count / copy.json()["end"]["sum_received"]["bits_per_second"]

    def received_bytes(self, name):
        link, = json.loads(self.network.hosts[name].shell("ip -json -stats link show eth0"))
        return link["stats64"]["rx"]["bytes"]

    def fill_memory(self) -> None:
        """Lowers the limit of source and spare until the running ranks use the row's share of it."""
        if groups := list(self._groups.values()):
            limit_memory(groups, groups[:1], self._memory_in_use)

    def throttled(self, name: str) -> contextlib.AbstractContextManager:
        """Each of the node's cores runs at a quarter of its speed, for all processes alike."""
        return busy_loops(self.ferry, self.cores[name], (SOURCE / "bench/throttle", 0.75))

    def at_quarter_speed(self, name):
        """Three busy loops compete for each of the node's cores."""
        return busy_loops(self.ferry, 3 * self.cores[name])
