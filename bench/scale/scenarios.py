"""What is done to a job."""

import footprint
from timed_job import Failure
from trial import Trial

AT_ONCE = 8
WEAR_ROUNDS = 5
FAULT_COPY_SECONDS = 120  # so that the site's command surely strikes before the copy ends


def size(options, machines, record, node_count):
    """The same drains of small ranks at any size: the root, a relay, and then their new hosts."""
    trial = Trial(options, machines, record, machines.nodes[:node_count],
                  machines.spares[:options.drains], movers=2, program=["--state", options.state])
    with trial.job:
        trial.measure_at_rest()
        for source, spare in zip(trial.nodes[:2] + trial.spares, trial.spares):
            trial.drain("single", [source], [spare])
        trial.finish()


def spares_for_campaign(drains):
    return AT_ONCE + 2 + 1 + drains  # at once, neighbours, destroyed, single


def campaign(options, machines, record):
    """Drains of heavy, busy ranks. Every drained node is switched off before the next drain."""
    heavy_ranks = AT_ONCE * options.ranks_per_node
    trial = Trial(options, machines, record, machines.nodes, machines.spares, movers=AT_ONCE,
                  program=["--state", options.state, "--heavy-ranks", heavy_ranks,
                           "--heavy-state", options.heavy_state,
                           "--busy-ranks", heavy_ranks // 2, "--busy-factor", 3])
    with trial.job:
        trial.measure_at_rest()
        Campaign(trial).run(options.drains)
        trial.finish()


class Campaign:
    def __init__(self, trial):
        self._trial, self._machines = trial, trial.machines
        self._hosts, self._spares = trial.nodes[:AT_ONCE], list(trial.spares)
        self._off = []

    def run(self, drains):
        self._retire("eight at once", self._hosts[:AT_ONCE])
        self._retire("neighbours", self._hosts[:2])
        self._strike("destination destroyed", self._spares.pop(), self._switch_off)
        cut = self._strike("destination cut off", self._spares[0], self._machines.cut_off)
        self._machines.reconnect(cut)
        self._await_touch([self._spares[0]], True)
        for _ in range(drains):
            self._retire("single", self._hosts[:1])
        self._await_touch(self._off, False)
        self._trial.note(switched_off=self._off)

    def _retire(self, kind, sources):
        destinations = [self._spares.pop(0) for _ in sources]
        self._trial.drain(kind, sources, destinations)
        self._hosts = self._hosts[len(sources):] + destinations
        self._switch_off(self._trial.describe(sources))
        self._trial.job.watch(1, 1)

    def _switch_off(self, nodes):
        self._machines.power_off(nodes)
        self._off += (node["name"] for node in nodes)

    def _strike(self, kind, destination, fault):
        node_bytes = self._trial.record["drains"][0]["bytes"] / AT_ONCE
        return self._trial.drain_into_fault(kind, self._hosts[0], destination,
                                            node_bytes / FAULT_COPY_SECONDS, fault)

    def _await_touch(self, names, in_touch):
        self._trial.job.wait_for(
            lambda: all(node["in_touch"] == in_touch for node in self._trial.describe(names)),
            f"{names} to {'come back' if in_touch else 'fall silent'}")


def all_to_all(options, machines, record):
    """Every pair talks before the first step, and a node is drained afterwards."""
    trial = Trial(options, machines, record, machines.nodes, machines.spares[:1], movers=1,
                  program=["--state", options.state, "--alltoall", "--every-pair",
                           "--late-pairs", 4])
    with trial.job:
        trial.measure_at_rest()
        trial.drain("single", trial.nodes[:1], trial.spares)
        trial.finish()


def wear(options, machines, record):
    """Does anything grow? Two nodes take turns to be drained. For stand-in nodes only."""
    trial = Trial(options, machines, record, machines.nodes[:4], machines.spares[:1], movers=1,
                  program=["--state", options.state])
    job, source, destination = trial.job, trial.nodes[0], trial.spares[0]
    with job:
        trial.measure_at_rest()
        for round_number in range(1, WEAR_ROUNDS + 1):
            for _ in range(options.drains // WEAR_ROUNDS):
                if job.start_command("drain", source, "--to", destination).wait() != 0:
                    raise Failure(f"the drain of {source} failed")
                job.command("undrain", source)
                source, destination = destination, source
            job.watch(3, 1)
            status = job.status()
            pids = {"agents": machines.agent_pids(status), "launcher": [job.launcher_pid],
                    "ranks": [rank["pid"] for rank in status["ranks"]]}
            most = {kind: footprint.largest(map(footprint.sample, pids[kind])) for kind in pids}
            trial.note(**{f"after_round_{round_number}": most})
        trial.finish()
