"""Every moment, victim and fault, and how each case must end.

The endings follow from docs/internals/architecture.md alone: only the death of something that holds a rank
may end a job, and all else costs time at most.
"""

import enum
import itertools
from dataclasses import dataclass

from .moments import MOMENTS, MOMENTS_OUTSIDE_REPLAY, REPLAY, Moment

FATAL = ("kill", "power_off", "restart")
EXILE = "exile"  # a partition that outlasts the node timeout: to the job, that node has died
PASSING = ("pause", "partition", "one_way")

# Only the source and the peer host ranks when the move begins. The source's faults strike its agent
# alone where they can; the rank's partitions part it from its peers and from nobody else.
NODES = ("source", "destination", "witness", "peer", "holder", "root")
FAULTS_OF = {**dict.fromkeys(NODES, FATAL + PASSING),
             **dict.fromkeys(("source", "destination", "peer"), (*FATAL, EXILE, *PASSING)),
             "rank": ("kill", *PASSING),
             "launcher": ("kill", "restart", *PASSING),
             "command": ("kill", "restart", *PASSING)}


# The processes of the moving rank. The last two exist only in a tree.
PROCESSES = ("rank", "wrapper", "child")


class Ending(enum.Enum):
    UNDISTURBED = 0
    STOPPED = 125
    RANK_KILLED = 128 + 9


class Twist(enum.Enum):
    NONE = ""
    LARGE = "-large"  # the ranks are large enough for pre-copy
    TWIN = "-twin"  # the move has a twin, although its moment needs none
    LOOKUP = "-lookup"  # at the end, a rank that has not heard of the move calls the mover
    TREE = "-tree"  # each rank has a wrapper, a pipeline and children


@dataclass(frozen=True)
class Case:
    moment: Moment
    victim: str
    fault: str
    twist: Twist = Twist.NONE

    def __str__(self):
        return f"{self.moment.point}-{self.victim}-{self.fault}{self.twist.value}"

    @property
    def amid_pre_copy(self):
        return self.twist == Twist.LARGE and self.moment.point == "source.pre-copy"

    @property
    def fatal(self):
        return self.fault not in PASSING

    @property
    def endings(self):
        """More than one only where the fault races with the vote."""
        if not self.fatal:
            return {Ending.UNDISTURBED}
        if self.victim == "peer" or (self.victim == "source" and not self.moment.consented):
            return {Ending.STOPPED}
        if self.victim == "destination" and self.moment.may_be_granted:
            certain = self.moment.committed
            return {Ending.STOPPED} if certain else {Ending.STOPPED, Ending.UNDISTURBED}
        if self.victim in PROCESSES:
            # A frozen copy that is killed after its image was taken need not be missed.
            spare_copy = self.moment.copied and self.moment.point != "destination.running"
            return {Ending.RANK_KILLED, Ending.UNDISTURBED} if spare_copy else {Ending.RANK_KILLED}
        return {Ending.UNDISTURBED}

    @property
    def must_pass_soon(self):
        """The victim holds a rank or is waited for. Others stay down for as long as the job runs."""
        if self.victim == "destination":
            return self.moment.may_be_granted
        return self.victim in ("source", *PROCESSES, "peer", "launcher", "command")

    @property
    def drain_may_fail(self):
        """A stopped rank is refused, and a dead agent cannot answer. Other drains must succeed."""
        if self.victim in PROCESSES:
            return self.fault in ("kill", "pause")
        return self.victim == "source" and self.fatal


PAIRS = [(victim, fault) for victim, faults in FAULTS_OF.items() for fault in faults]

# From the first page that goes ahead to the last that is corrected.
LARGE_MOMENTS = [moment for moment in MOMENTS
                 if Moment.at("source.pre-copy") <= moment <= Moment.at("destination.commit")]
LARGE = [Case(moment, *pair, Twist.LARGE) for moment in LARGE_MOMENTS for pair in PAIRS]

# While the twin waits for the freeze, and once the destination's memory is what a twin has left.
TWINS = [Case(Moment.at(point), *pair, Twist.TWIN)
         for point in ("source.flush", "source.freeze", "destination.commit") for pair in PAIRS]

# Before and after the holder is told.
LOOKUPS = [Case(Moment.at(point), "holder", fault, Twist.LOOKUP)
           for point in ("source.copy", "destination.running") for fault in FAULTS_OF["holder"]]

# The parties of the move, and each kind of process.
TREE_PAIRS = [pair for pair in PAIRS if pair[0] in ("source", "destination", "witness")]
TREE_PAIRS += itertools.product(PROCESSES, ("kill", "pause"))
TREES = [Case(moment, *pair, Twist.TREE) for moment in MOMENTS for pair in TREE_PAIRS]

WHOLE = [Case(moment, *pair) for moment in MOMENTS for pair in PAIRS] + LARGE + TWINS + LOOKUPS + TREES

# Every victim with each of its faults, and every moment several times.
SAMPLE = [Case(moment, *pair) for pair, moment in zip(PAIRS, itertools.cycle(MOMENTS_OUTSIDE_REPLAY))]
SAMPLE += [case for case in LARGE if case.amid_pre_copy and case.victim in ("source", "destination")
           and case.fault in ("kill", "partition")] + LOOKUPS[:1]
SAMPLE += [Case(Moment.at(point), *pair, Twist.TREE) for point, *pair in [
    ("source.copy", "child", "kill"), ("destination.commit", "destination", "kill"),
    ("destination.request", "source", "power_off"), ("source.grant", "destination", "partition")]]
SAMPLE += [Case(Moment.at(point), *pair) for point in REPLAY
           for pair in [("destination", "kill"), ("source", "partition")]]
