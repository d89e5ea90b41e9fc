"""One job under observation: what is measured at rest, at each drain and at the end."""

import json
import time

import footprint
from timed_job import Failure, TimedJob

NEIGHBOURS = 26
REDUCE_EVERY = 10
STATUS_SAMPLES = 5


def mean_step(ends, first, last):
    """Over whole rounds from reduction to reduction."""
    steps = (last - first) // REDUCE_EVERY * REDUCE_EVERY
    return (ends[last] - ends[last - steps]) / steps


def seconds_of(action):
    start = time.monotonic()
    action()
    return time.monotonic() - start


class Trial:
    """Ranks on the first `movers` nodes get drained. The next rank is timed."""

    def __init__(self, options, machines, record, nodes, spares, movers, program):
        self._options, self.machines, self.record = options, machines, record
        self._ranks = len(nodes) * options.ranks_per_node
        launch, names = self._launch_options(nodes, spares)
        self.nodes, self.spares = names[:len(nodes)], names[len(nodes):]
        self._program = ["--neighbours", NEIGHBOURS, "--fewest", 6, "--messages", options.messages,
                         "--reduce-every", REDUCE_EVERY, "--rewrite", 0.001, "--wander",
                         "--timed-rank", movers * options.ranks_per_node, "--progress", "1G",
                         *program, *options.traffic.split()]
        record.update(ranks=self._ranks, nodes=len(nodes), spares=len(spares), drains=[],
                      names=names, program=" ".join(map(str, self._program)), began=time.time())
        self.job = TimedJob(options, launch,
                            [*self._program, "--rate", options.rate, "--until", "/nonexistent"])

    def _launch_options(self, nodes, spares):
        launch, names = self.machines.launch_options(nodes + spares, self._options.ranks_per_node)
        return [*launch, "--spares", len(spares), "-n", self._ranks], names

    def note(self, **figures):
        self.record.update(figures)
        print(time.strftime("%T"), json.dumps(figures), flush=True)

    def measure_at_rest(self):
        job = self.job
        self.note(launch_seconds=job.seconds_to_first_step())
        job.watch(2, REDUCE_EVERY)  # to warm up
        pids = self.machines.agent_pids(job.status())
        before, start = list(map(footprint.sample, pids)), time.time()
        self._step = mean_step(job.ends, *job.watch(self._options.rest, 2 * REDUCE_EVERY))
        self.record["agents"] = [footprint.summary([earlier, footprint.sample(pid)])
                                 for earlier, pid in zip(before, pids)]
        self.note(rest=[start, time.time()], step_seconds=self._step,
                  message_rate=NEIGHBOURS * self._options.messages / self._step)
        self.note(status_seconds=[seconds_of(job.status) for _ in range(STATUS_SAMPLES)])

    def describe(self, names):
        return [node for node in self.job.status()["nodes"] if node["name"] in names]

    def drain(self, kind, sources, destinations):
        commanded = time.time()
        answer = json.loads(self.job.command("drain", *sources, "--to", ",".join(destinations),
                                             "--json"))
        if not answer["ok"]:
            raise Failure(f"the drain of {sources} failed: {answer}")
        self._note_drain(kind, sources, commanded, answer)

    def drain_into_fault(self, kind, source, destination, bytes_per_second, fault):
        """Strikes the destination while state is on its way there. Every rank must stay."""
        victims, commanded = self.describe([destination]), time.time()
        drain = self.job.start_command("drain", source, "--to", destination, "--json",
                                       "--bandwidth", f"{bytes_per_second / 1e6:f}MB/s")
        self.job.wait_for(lambda: any("copy" in move["phase"]
                                      for move in self.job.status()["moves"]), "the copy")
        fault(victims)
        answer = json.loads(drain.communicate()[0])
        self._note_drain(kind, [source], commanded, answer)
        if answer["ok"] or {move["outcome"] for move in answer["moves"]} != {"aborted"}:
            raise Failure(f"the moves to {destination} were not all aborted: {answer}")
        return victims

    def _note_drain(self, kind, sources, commanded, answer):
        """Lost time counts until two more reductions are done: they need links of their own."""
        ends, moves, first = self.job.ends, answer["moves"], self.job.step_at(commanded)
        last = self.job.watch(1, 2 * REDUCE_EVERY)[1]
        drain = {"kind": kind, "sources": sources, "seconds": answer["seconds"],
                 "lost_seconds": ends[last] - ends[first] - (last - first) * self._step,
                 "copy_seconds": max(move["phase_seconds"]["copy"] for move in moves),
                 "freeze_seconds": max(move["freeze_seconds"] for move in moves),
                 **{total: sum(move[total] for move in moves)
                    for total in ("bytes", "channels", "control_messages")}}
        print(time.strftime("%T"), json.dumps(drain), flush=True)
        self.record["drains"].append({**drain, "commanded": commanded, "moves": moves})

    def finish(self):
        """Compares the digest with that of as many steps, undisturbed and at full speed."""
        job = self.job
        self.note(status=job.command("status"), launcher=footprint.summary(job.launcher_samples))
        hosts = list(dict.fromkeys(rank["node"] for rank in job.status()["ranks"]))
        job.ask_to_stop()
        steps, digest = job.result()
        self.record.update(ended=time.time(), step_ends=job.ends,
                           launcher_samples=job.launcher_samples[::5])
        self.note(steps=steps, digest=digest)
        launch, _ = self._launch_options(hosts, [])
        with TimedJob(self._options, launch, [*self._program, "--steps", steps]) as reference:
            self.note(reference_digest=reference.result()[1])
        step = mean_step(reference.ends, 1, steps)
        self.note(unpaced_message_rate=NEIGHBOURS * self._options.messages / step)
        if self.record["reference_digest"] != digest:
            raise Failure("the digest differs from the undisturbed run's")
