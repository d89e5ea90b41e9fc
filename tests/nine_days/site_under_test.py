"""A Slurm cluster with the job on it, and an undisturbed run of the same program beside it."""

import re
import signal
from collections import Counter
from pathlib import Path

from harness import FERRY, SOURCE, wait_until
from harness.processes import family_of, send_signal
from harness.slowness import busy_loops
from harness.slurm import Slurm

RANKS, NODES = 4, 6
LAMMPS = ["lmp", "-in", SOURCE / "tests/programs/applications/melt.lammps", "-log", "none",
          "-var", "rounds", 10**9, "-var", "steps", 2000]

# As examples/slurm/ocean-salloc.
SCRIPT = f"""ferry run --spares {NODES - RANKS} -n {RANKS} --hand-back --rejoin auto --auto-drain "$@"
             status=$?
             while ferry status >/dev/null 2>&1; do ferry attach; status=$?; done
             exit $status"""


def rounds_in(output):
    return re.findall(r"^round .*\n", output, re.MULTILINE)


def arguments_of(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return []


class Site:
    def __init__(self, ferry, cores):
        self.ferry = ferry
        ferry.environment["PATH"] += f":{FERRY.parent}"
        self.slurm = ferry.own(Slurm(ferry, NODES, cores=cores[:NODES]))
        self._cores = dict(zip(self.slurm.hosts, cores))
        self._launchers_killed = 0
        self._elsewhere = ferry.make_directory(ferry.root / "undisturbed")
        self._undisturbed = ferry.spawn(
            "taskset", "--cpu-list", ",".join(map(str, cores[NODES:])), "mpirun.openmpi", "--allow-run-as-root",
            "--oversubscribe", "--bind-to", "none", "--mca", "mpi_yield_when_idle", "1", "-n", RANKS, *LAMMPS,
            cwd=self._elsewhere)
        self.salloc = self.slurm.log_in("env", "SALLOC_NO_KILL=set", "salloc", f"--nodes={NODES}",
                                        "--ntasks-per-node=2", "sh", "-c", SCRIPT, "sh", *LAMMPS)
        self.wait_for(lambda: rounds_in(self.salloc.stdout), "the first round")
        self.wait_until_whole()

    def wait_for(self, condition, what):
        return self.salloc.wait_for(condition, what)

    def status(self):
        """Asked at a leisurely pace, as each call takes CPU time from the nodes."""
        return self.slurm.command("sh", "-c", "sleep 0.3; ferry status --json").ok().json()

    def nodes(self, state):
        return [node["name"] for node in self.status()["nodes"] if node["state"] == state]

    def is_crowded(self):
        return len(self.nodes("active")) < RANKS

    def wait_until_whole(self):
        """Or until ferry has drained a node as slow, as it does on a busy machine."""
        def is_whole():
            states = Counter(node["state"] for node in self.status()["nodes"])
            return states == {"active": RANKS, "spare": NODES - RANKS} or self.drained_as_slow()
        self.wait_for(is_whole, "each rank to have a node of its own, and all spares to be back")

    def drained_as_slow(self):
        last = {event["node"]: event for event in self._history()["events"]
                if event["event"] in ("draining", "reopened", "rejoined")}
        return [node for node in self.nodes("drained") if "--auto-drain" in last.get(node, {}).get("text", "")]

    def resume_and_undrain(self, node, rejoins):
        """Slurm's RESUME alone must not open a node that ferry has found slow."""
        def events():
            return [event for event in self._history()["events"] if event["node"] == node]

        def is_back_and_drained():
            news = [event["event"] for event in events() if event["id"] not in earlier]
            return "rejoined" in news and "drained" in news[news.index("rejoined"):]

        earlier = {event["id"] for event in events()}
        self.slurm.set_state(node, "RESUME")
        if rejoins:
            self.wait_for(is_back_and_drained, f"slow {node} to return drained")
        self.slurm.command(FERRY, "undrain", node).ok()

    def _history(self):
        return self.slurm.command(FERRY, "history", "--json").ok().json()

    def _first_allocation(self):
        nodes = self.slurm.command("squeue", "-hj", 1, "-o", "%N").ok().stdout.strip()
        return self.slurm.command("scontrol", "show", "hostnames", nodes).ok().stdout.split()

    def is_last_of_first_allocation(self, node):
        return self._first_allocation() == [node]

    def is_in_first_allocation(self, node):
        return node in self._first_allocation()

    def wait_until_given_up(self, node):
        """Returns whether Slurm has the node back. Of the first allocation, a node may only be empty:
        it cannot lose its last node, and without slurmdbd it shrinks only once."""
        def is_given_up():
            is_empty = node in self.nodes("drained") and self.is_in_first_allocation(node)
            return self.slurm.state_of(node) == "drained" or (is_empty and self._has_kept(node))
        self.wait_for(is_given_up, f"{node} to be given up")
        return self.slurm.state_of(node) == "drained"

    def _has_kept(self, node):
        lines = (self.ferry.home / "logs/watch.log").read_text()
        return re.search(f"{node} (stays in the allocation|is empty, but cannot be handed back)", lines)

    def hogs(self, node):
        return busy_loops(self.ferry, [self._cores[node]] * 4)

    def ferry_processes(self, *subcommands):
        return [pid for pid in self.slurm.network.processes("head")
                if (words := arguments_of(pid))[1:2] and words[0].endswith("ferry") and words[1] in subcommands]

    def kill_launcher(self):
        (launcher,) = set(self.ferry_processes("run", "attach")) & set(family_of(self.salloc.pid))
        send_signal([launcher], signal.SIGKILL)
        self._launchers_killed += 1
        seen = len(self.salloc.stdout)
        self.wait_for(lambda: set(self.ferry_processes("attach")) - {launcher} and len(self.salloc.stdout) > seen,
                      "the next launcher")

    def count_moves(self):
        return Counter(f"moves {move['outcome']}" for move in self._history()["moves"])

    def finish_and_compare(self):
        """Returns the number of rounds. A launcher that is killed may leave lines that come again."""
        (self.ferry.directory / "stop").touch()
        printed = rounds_in(self.salloc.wait().ok().stdout)
        numbers = [int(line.split()[1]) for line in printed]
        restarts = sum(later != earlier + 1 for earlier, later in zip(numbers, numbers[1:]))
        assert restarts <= self._launchers_killed, f"the rounds are out of order in {restarts} places"
        rounds = list(dict.fromkeys(printed))
        self._undisturbed.wait_for(lambda: self._undisturbed.stdout.count("\nround ") > len(rounds),
                                   "the undisturbed run to catch up", timeout=3600)
        (self._elsewhere / "stop").touch()
        expected = rounds_in(self._undisturbed.wait().ok().stdout)
        for found, right in zip(rounds, expected):
            assert found == right, f"the job printed {found!r}, and mpirun {right!r}"
        wait_until(lambda: self.slurm.command("squeue", "-h").ok().stdout == "", "every allocation to end")
        assert not list(self.ferry.home.glob("jobs/*")), "the contact file is left"
        return len(rounds)

    def transcript(self):
        logs = (f"{path.name}\n" + "".join(path.read_text().splitlines(True)[-15:])
                for path in sorted(self.ferry.home.glob("logs/*.log")))
        states = (self.slurm.command(*command).stdout for command in (["sinfo", "-o", "%N %T %E"], ["squeue"], [FERRY, "status"]))
        return "\n".join([*logs, self.salloc.stderr[-3000:], *states])
