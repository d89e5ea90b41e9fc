"""The jobs whose drains are measured: their programs, their nodes, and their targets."""

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Callable

import testbed
from harness import example
from testbed import HALOS

OCEAN_TRACERS = 166
OCEAN_OTHER_FIELDS = 14
# A step of 0.4 s for 1.5 GB. journal/measuring.md says why memory must not set the pace.
BYTES_PER_DIVISION = 16
# With 1,500 steps a second, all state is rewritten once a second.
SWEEP_STEPS = 1500
NEIGHBOURS = 26
# A little over the 40,000 that the rows must reach, since the pace drifts after the tuning.
TUNED_RATE = "41K"
TUNING_STEPS = 2400  # as in examples/traffic/timing.c
LAMMPS_BYTES_PER_ATOM = 6000  # not its real size, which would make a step last 10 s


@dataclass(frozen=True)
class Nodes:
    """host0 holds the ranks that stay. The nodes to drain follow, and then as many spares."""
    stayers: int = 4
    movers: int = 4  # on each drained node
    drained: int = 1
    cores: tuple = (8, 8, 8)  # of each node; None: all nodes share all cores
    links: int = 1  # of each node, to separate networks
    size: int = 4  # a drained node's state, as a multiple of --state-mb
    own_disks: bool = False
    memory_in_use: float = 0  # the ranks' share of a real limit on the drained nodes and spares; 0: no limit

    @property
    def ranks(self):
        return self.stayers + self.drained * self.movers

    @property
    def slots(self):
        return [self.stayers] + [self.movers] * 2 * self.drained

    def rank_bytes(self, state_mb):
        """A drained node holds `size` times `state_mb`, however many ranks share that."""
        return self.size * state_mb * 10**6 // self.movers


NO_SPARE_CORE = Nodes(cores=(8, 4, 4))
CORES_TO_SPARE = Nodes(cores=(6, 13, 13))
FINE_STEPS = ["--neighbours", 6, "--max-size", "4K", "--busy-ranks", 0, "--reduce-every", 10]
FINE_SWEEP_STEPS = 400
DIVISIONS_IN_A_MILLISECOND = 1.5e9 / BYTES_PER_DIVISION / 400


def full(ranks: int, size: int = 4, memory_in_use: float = 0, spare_cores: int = 0) -> Nodes:
    """Nodes with a rank on every core, and disks of their own."""
    return Nodes(stayers=1, movers=ranks, cores=(2, ranks + spare_cores, ranks + spare_cores), size=size,
                 own_disks=True, memory_in_use=memory_in_use)


def generator(*settings):
    def command(nodes, state_bytes, seed):
        return [example("traffic"), "--state", state_bytes, "--seed", seed, *HALOS,
                "--reduce-every", 2, *settings]
    return command


def with_small_stayers(*settings):
    """The ranks that stay put keep off the memory bus."""
    def command(nodes, state_bytes, seed):
        return generator("--heavy-ranks", nodes.stayers, "--heavy-state", "1M", "--report-waiting",
                         *settings)(nodes, state_bytes, seed)
    return command


def steady(share, *settings):
    """Unless --heavy-work says otherwise, the ranks that stay put divide as much as the others.

    A node with more than 4 ranks keeps the step of 4 ranks, and so their load on the memory bus."""
    def command(nodes, state_bytes, seed):
        divided_bytes = share * state_bytes * max(1, nodes.movers / 4)
        return with_small_stayers("--rewrite", share, "--divisions",
                                  divided_bytes / BYTES_PER_DIVISION,
                                  *settings)(nodes, state_bytes, seed)
    return command


def fine(step_milliseconds: float) -> Callable:
    """Short steps with small halos. All state is rewritten in FINE_SWEEP_STEPS steps."""
    return with_small_stayers("--rewrite", 1 / FINE_SWEEP_STEPS, "--wander", "--divisions",
                              step_milliseconds * DIVISIONS_IN_A_MILLISECOND, *FINE_STEPS)


def at_peak_rate(*settings):
    return with_small_stayers("--rewrite", 1 / SWEEP_STEPS, "--wander", "--tune-rate", TUNED_RATE,
                              "--reduce-every", 10, *settings)


def ocean(nodes, state_bytes, _):
    cells = nodes.ranks * state_bytes / 8 / (OCEAN_TRACERS + OCEAN_OTHER_FIELDS)
    return [example("ocean"), "--grid", math.isqrt(int(cells)), "--tracers", OCEAN_TRACERS,
            "--check-every", 1]


def lammps(nodes, state_bytes, seed):
    cells = round((nodes.ranks * state_bytes / LAMMPS_BYTES_PER_ATOM / 4) ** (1 / 3))
    return [Path(__file__).resolve().with_name("lammps"), cells, 1 + int(seed) % 10**8]


# Steps short enough to time a resumption by, which still leave no page unchanged for long.
PEAK_TRAFFIC = generator("--rewrite", 0.002, "--wander", "--rate", "40K")


@dataclass(frozen=True)
class Row:
    title: str
    must: str  # the target for the worst sample; "" if there is none
    command: Callable  # of the Nodes, the bytes of a moving rank's state, and a seed
    disturbance: str = "drain"  # a key of drains.DISTURBANCES
    median_must: str = ""
    worst_must_at_1_gbit: str = ""
    nodes: Nodes = Nodes()
    method: str = ""  # it overrides the benchmark's --method
    link: str = ""  # in Gbit/s, or UNCAPPED. It overrides the benchmark's --links
    handicap: str = ""  # the method of Testbed that slows the source, from the command on
    most_sent: float = math.inf  # as a multiple of the state
    least_gb_per_second: float = 0  # of the bytes sent, over the stall
    least_message_rate: int = 0
    tuning_steps: int = 0  # the first steps of a job that tunes its message rate are no reference
    chooses_own_size: bool = False  # then the state is what the ranks have in memory

    @property
    def is_uncapped(self) -> bool:
        return self.link == testbed.UNCAPPED

    def worst_must(self, link):
        return link == "1" and self.worst_must_at_1_gbit or self.must


MAIN = Row("All rewritten", "0.39 T", steady(1), median_must="0.30 T", worst_must_at_1_gbit="0.35 T")
NO_REPLAY = {"must": "1.05 T + 0.1 s", "most_sent": 1.1}
UNCAPPED = Row("Uncapped link", "", steady(1), median_must="0.7 s", nodes=CORES_TO_SPARE,
               link=testbed.UNCAPPED)
ALMOST_CLEAN = with_small_stayers("--rewrite", 0.00001, "--divisions", 2 * DIVISIONS_IN_A_MILLISECOND,
                                  *FINE_STEPS)
WORST_OVER_MEDIAN = 1.3


def losing(seconds: float, title: str, command: Callable, nodes: Nodes, link: str, handicap: str = "") -> Row:
    """A row whose median drain may lose that much."""
    return Row(title, f"{WORST_OVER_MEDIAN * seconds:.3g} s", command, median_must=f"{seconds} s",
               nodes=nodes, link=link, handicap=handicap)


ROWS = {
    "full": losing(1.25, "A full node of 15 ranks", fine(2), full(15, 10, 0.85), "25"),
    "full-fast": losing(1.0, "A full node of 15 ranks, fast link", fine(2), full(15, 10, 0.85), "100"),
    "full-4": Row("A full node of 4 ranks", "", fine(2), nodes=full(4, 3, 0.85), link="7"),
    "fine": losing(2.3, "4 ranks on 4 cores, steps of 1 ms", fine(1), full(4), "10"),
    "slow": losing(5.3, "Source at a quarter of its speed", steady(1), Nodes(own_disks=True), "10",
                   "throttled"),
    "crowded": losing(8, "Three busy loops on each core of the source", steady(1), Nodes(own_disks=True),
                      "10", "at_quarter_speed"),
    "clean": Row("Clean memory, no spare core", "", ALMOST_CLEAN, nodes=full(4, 16), link=testbed.UNCAPPED),
    "clean-spare": losing(1, "Clean memory, one spare core", ALMOST_CLEAN, full(4, 16, spare_cores=1),
                          testbed.UNCAPPED),
    "full-ocean": Row("Ocean model on a full node", "", ocean, nodes=full(7, 4, 0.85), link="25"),
    "full-lammps": Row("LAMMPS on a full node", "", lammps, nodes=full(15, 10), link="10",
                       chooses_own_size=True),
    "main": MAIN,
    # 32 cores cannot give two nodes 16 each, and some for the agents and a rank that stays.
    "ranks-16": Row("16 ranks, on nodes that share the cores", "0.182 T", steady(1, "--heavy-work", 0),
                    median_must="0.14 T", nodes=Nodes(stayers=1, movers=16, cores=None)),
    "ranks-12": Row("12 ranks, on nodes with cores of their own", "", steady(1),
                    nodes=Nodes(stayers=1, movers=12, cores=(2, 15, 15))),
    "slack": Row("Ranks that wait for a quarter of their time", "0.15 T",
                 steady(1, "--heavy-work", 1.36), median_must="0.10 T"),
    "messages": Row("40,000 messages of 1 KB a second to 26 neighbours", "0.45 T",
                    at_peak_rate("--hubs", 4, "--max-size", "1K", "--busy-ranks", 0),
                    median_must="0.35 T", nodes=Nodes(stayers=23, cores=(16, 8, 8)),
                    tuning_steps=TUNING_STEPS, least_message_rate=40_000),
    "main-no-spare": Row("All rewritten, no spare core", "", steady(1), median_must="0.60 T",
                         nodes=NO_SPARE_CORE),
    "tenth-no-spare": Row("A tenth rewritten, no spare core", "", steady(0.1), median_must="0.40 T",
                          nodes=NO_SPARE_CORE),
    "heavy-traffic": Row("40,000 messages of 1 to 130 KB a second", command=at_peak_rate(),
                         tuning_steps=TUNING_STEPS, **NO_REPLAY),
    "threads": Row("Three threads call MPI", command=steady(1, "--threads", 3), **NO_REPLAY),
    "lone": Row("A lone rank", command=steady(1), nodes=Nodes(movers=1), **NO_REPLAY),
    "uncapped": UNCAPPED,
    "uncapped-copy": replace(UNCAPPED, title="Uncapped link, stop-and-copy", median_must="",
                             method="stop-and-copy", least_gb_per_second=13),
    "reallocated": Row("State allocated anew in each step", "", steady(1, "--reallocate")),
    "shared-window": Row("All state in a shared window, a tenth rewritten", "",
                         steady(0.1, "--shared-window"), most_sent=1.2),
    "lammps-drain": Row("LAMMPS", "", lammps, chooses_own_size=True),
    "two-nodes": replace(MAIN, title="Two nodes in one command",
                         nodes=Nodes(drained=2, cores=(4, 7, 7, 7, 7))),
    "two-links": Row("Two links, stop-and-copy", "", steady(1), median_must="0.55 T",
                     nodes=Nodes(links=2), method="stop-and-copy"),
    "half": Row("Half rewritten", "0.6 T", steady(0.5)),
    "tenth": Row("A tenth rewritten", "0.104 T", steady(0.1), median_must="0.08 T"),
    "smooth": Row("Ocean model", "0.8 T", ocean),
    "streaming": Row("All rewritten, at the pace of memory", "1.05 T + 0.1 s",
                     generator("--rewrite", 1)),
    "planted": Row("No drain, but pauses of 0.3 s in all", "0.3 s", steady(1), "pause"),
    "freeze": Row("Longest step while a rank that writes almost nothing moves",
                  "0.010 s at the 99th percentile",
                  generator("--rewrite", 0.00001, "--rate", "40K"), "move"),
    "slow-node": Row("Command to empty node, at a quarter of its speed", "120 s", steady(1),
                     "drain slow node"),
    "dies": Row("Destination dies in mid-copy, until the job runs", "0.1 s", PEAK_TRAFFIC, "kill"),
    "goes-silent": Row("Destination goes silent in mid-copy, until the job runs", "3 s",
                       PEAK_TRAFFIC, "silence"),
}
