"""A recorded job on nodes in network namespaces, and the promises that it is held to."""

import re
import time

from harness import FERRY, SOURCE, Cluster, HoldPoints, Trial, wait_until
from harness.processes import replay_mappings_of

from .moments import PHASES, Moment

LIGHT_TRAFFIC = ["--all-print", "--wildcard", "--state", "200K", "--rewrite", 0.05,
                 "--busy-ranks", 1, "--busy-factor", 3, "--progress", 10]

# Given after the other settings. Smaller ranks have no pre-copy. Pages go stale after they are sent.
LARGE_STATE = ["--state", "24M", "--rewrite", 0.002, "--wander"]

WITH_TWINS = ["--method", "replay"]


class Scene:
    """The launcher runs on the host `head` and the commands on `desk`, so each can fail alone."""

    def __init__(self, ferry, node_count, layout, node_timeout, settings=LIGHT_TRAFFIC, rate=400,
                 timing=(), wrapper=(), set_up=lambda nodes: None, **cluster_options):
        self.ferry, self.node_timeout = ferry, node_timeout
        self.holds = HoldPoints(ferry)
        self.nodes = ferry.own(Cluster(
            ferry, node_count, logins=("head", "desk"),
            agent_env={**self.holds.environment, "FERRY_LOG": "debug"}, **cluster_options))
        self.network = self.nodes.network
        set_up(self.nodes)
        self.trial = Trial(ferry, f"{layout} --node-timeout {node_timeout}", settings=settings,
                           timing=["--rate", rate, "--ticks", "ticks", *timing],
                           start=self.nodes.start, holds=self.holds, wrapper=wrapper)

    @property
    def job(self):
        return self.trial.job

    def begin(self, *arguments):
        return self.ferry.spawn(FERRY, *arguments, "--json", inside=self.network.inside("desk"))

    def command(self, *arguments):
        return self.begin(*arguments).wait()

    def status(self):
        return self.command("status").ok().json()

    def node(self, name):
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def node_of(self, rank):
        return self.status()["ranks"][rank]["node"]

    def log_of(self, name):
        return "".join(path.read_text() for path in self.ferry.home.glob(f"logs/{name}.*"))

    def hold_at(self, point, *arguments):
        """Gives the command, and returns it and the parties of its move, which stands still."""
        self.holds.arm(point)
        lacks_twins = Moment.at(point).needs_replay and "--method" not in arguments
        command = self.begin(*arguments, *(WITH_TWINS if lacks_twins else []))
        return command, self.holds.wait(point)

    def hold_in_pre_copy(self, *arguments):
        """As hold_at, but pages are flowing. The move stays in that phase until source.flush is disarmed."""
        command, parties = self.hold_at("source.pre-copy", *arguments, "--bandwidth", "10MB/s")
        enough = self.network.bytes_received(parties["destination"]) + 2e6
        self.holds.arm("source.flush")
        self.holds.release("source.pre-copy")
        wait_until(lambda: self.network.bytes_received(parties["destination"]) > enough,
                   "pages to go ahead")
        return command, parties

    def mend(self, name):
        self.network.reconnect(name)
        self.nodes.resume(name)
        if not self.nodes.agents[name].is_running():
            self.nodes.start_agent(name)

    def wait_for_spare(self, name):
        def is_spare():
            node = self.node(name)
            return node["state"] == "spare" and node["pid"] == self.nodes.agents[name].pid
        self.job.wait_for(is_spare, f"{name} to be a spare")

    def outlast_node_timeout(self, since):
        """A job that misses a node which failed at that time will have stopped by then."""
        time.sleep(max(0, since + 1.5 * self.node_timeout - time.monotonic()))
        self.trial.wait_for_progress()

    def finish(self):
        wait_until(lambda: not any(map(replay_mappings_of, self.nodes.guests())),
                   "the logs and snapshots of replays to go")
        messages = self.trial.finish()
        self.check_aftermath()
        return messages

    def check_stop(self, node, ranks, earliest_phase=None):
        """The error must name the node, its ranks, and the phase if that node was moving one."""
        run = self.job.wait()
        assert run.status == 125, run.stderr
        error = next(line for line in run.stderr.splitlines() if "phase" in line)
        assert f"node {node} " in error and re.search(rf"ranks? {ranks}\b", error), error
        if earliest_phase:
            assert any(re.search(rf"phase {phase}|{phase} phase", error)
                       for phase in PHASES[PHASES.index(earliest_phase):]), error
        self.check_wreck()

    def check_wreck(self):
        self.ferry.execute(SOURCE / "examples/traffic/check_record.py", "record", "--stopped").ok()
        self.check_aftermath()

    def check_aftermath(self):
        wait_until(lambda: not self.nodes.guests(), "all but the agents to end")
        files = list(self.ferry.directory.glob("ticks/*"))
        assert files
        for file in files:
            ticks = enumerate(map(int, file.read_text().split()))
            twice = next((tick for place, tick in ticks if tick != place), None)
            assert twice is None, f"{file.stem} has run twice, from tick {twice}"
