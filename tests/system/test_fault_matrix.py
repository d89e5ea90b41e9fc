"""One drain, held at one moment while one party suffers one fault. faults/matrix.py has the cases.

A sample runs by default, and all of them with --whole-matrix.
"""

import re
import signal
import time

import pytest

from faults import trees
from faults.matrix import NODES, PROCESSES, SAMPLE, WHOLE, Ending, Twist
from faults.moments import MOMENTS
from faults.scene import LARGE_STATE, LIGHT_TRAFFIC, WITH_TWINS
from harness.processes import send_signal

NODE_TIMEOUT = 12
OUTAGE_SECONDS = 4  # longer than the parties of a move or the tree wait for each other

MOVER = 2
ROOT, PEER, SOURCE, WITNESS = "host0", "host1", "host2", "host3"
DRAIN = ["drain", SOURCE, "--to", "host4,host5"]
PROBE_BYTES = 2.3e6  # that one probe of a path sends for so small a rank, headers included


def pytest_generate_tests(metafunc):
    if "case" in metafunc.fixturenames:
        cases = WHOLE if metafunc.config.getoption("whole_matrix") else SAMPLE
        metafunc.parametrize("case", cases, ids=str)


class Incident:
    """One case's fault, from the moment at which the move is held."""

    def __init__(self, scene, case):
        self.scene, self.case = scene, case
        at_source = trees.members(scene, MOVER, SOURCE) if case.twist == Twist.TREE else {}
        # That point does not hold the source, which would soon move the rank to another node.
        self._bars_retry = case.moment.point == "destination.prepare"
        if self._bars_retry:
            scene.holds.arm("source.flush")
        order = DRAIN + (WITH_TWINS if case.twist == Twist.TWIN else [])
        self.drain, parties = (scene.hold_in_pre_copy(*order) if case.amid_pre_copy
                               else scene.hold_at(case.moment.point, *order))
        if case.twist == Twist.TWIN:
            assert "its twin runs" in scene.log_of(SOURCE), "there is no twin"
        if case.twist == Twist.LARGE and case.moment.point == "source.flush":
            probed = PROBE_BYTES * scene.log_of(SOURCE).count(f"the path to {parties['destination']} ")
            assert scene.network.bytes_received(parties["destination"]) > probed + 2e6, "nothing went ahead"
        assert parties["witness"] in ("", WITNESS)
        self.host = {**dict.fromkeys(["source", *PROCESSES], SOURCE), "destination": parties["destination"],
                     "witness": WITNESS, "peer": PEER, "root": ROOT, "launcher": "head",
                     "holder": f"host{max(parties['holders'])}", "command": "desk"}[case.victim]
        assert case.victim != "holder" or self.host == "host6", "the holder has another role too"
        status = scene.status()
        self.phase = next((move["phase"] for move in status["moves"]), None)
        self._mover_pids = {"rank": status["ranks"][MOVER]["pid"]}
        if at_source:
            self._mover_pids = {**at_source, **trees.members(scene, MOVER, status["ranks"][MOVER]["node"])}

    def _signal(self, number):
        """To a single process where the victim is one, else to all on its node."""
        pid = {"source": self.scene.nodes.agents[SOURCE].pid, **self._mover_pids,
               "launcher": self.scene.job.pid, "command": self.drain.pid}.get(self.case.victim)
        send_signal([pid], number) if pid else self.scene.nodes.signal(self.host, number)

    def strike(self):
        fault, network = self.case.fault, self.scene.network
        if fault == "power_off":
            self.scene.nodes.power_off(self.host)
        elif fault in ("kill", "restart", "pause"):
            self._signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        elif self.case.victim == "rank":
            network.cut([SOURCE], [PEER])
            if fault == "partition":
                network.cut([PEER], [SOURCE])
        else:
            network.isolate(self.host, hearing=fault == "one_way")
        self.struck_at = time.monotonic()
        if self.case.amid_pre_copy or self._bars_retry:
            self.scene.holds.disarm("source.flush")
        if not self.case.amid_pre_copy:
            self.scene.holds.release(self.case.moment.point)
        if fault == "restart":
            self._restart()

    def _restart(self):
        if self.case.victim == "launcher":
            self.scene.trial.attach()
        elif self.case.victim == "command":
            self.drain = self.scene.begin(*DRAIN)
        else:
            self.scene.nodes.agents[self.host].wait()
            self.scene.nodes.start_agent(self.host)

    def let_pass(self):
        time.sleep(OUTAGE_SECONDS)
        self.scene.network.heal()
        self._signal(signal.SIGCONT)

    def await_drain(self):
        """Whether the drain has succeeded, as far as an operator can tell."""
        if (self.case.victim, self.case.fault) == ("command", "kill"):
            self.scene.job.wait_for(lambda: self.scene.node(SOURCE)["state"] == "drained",
                                    "the drain to go on without its command")
            return True
        self.answer = self.drain.wait()
        assert self.answer.status in (0, 1), self.answer
        assert self.answer.json()["ok"] == (self.answer.status == 0)
        return self.answer.status == 0


def ending_of(scene, incident):
    """Waits until the job has either ended or outlived the node timeout."""
    try:
        scene.outlast_node_timeout(incident.struck_at)
        return Ending.UNDISTURBED
    except AssertionError:
        return Ending(scene.job.wait(timeout=1).status)


def check_stopped_job(scene, case, incident):
    if case.victim in PROCESSES:
        assert f"rank {MOVER} " in scene.job.stderr
        return scene.check_wreck()
    # A rank that runs at its destination has ended its move, whether or not the source knows it.
    moving = case.victim != "peer" and not case.moment.may_be_granted
    scene.check_stop(incident.host, "0-1" if case.victim == "peer" else MOVER,
                     incident.phase if moving else None)


def check_living_job(scene, case, incident):
    """A node that has failed comes back as a spare, and is as good as any other."""
    if case.victim in NODES and (case.fatal or not case.must_pass_soon):
        scene.mend(incident.host)
        if scene.node_of(MOVER) != incident.host:
            scene.command("undrain", incident.host)
            scene.wait_for_spare(incident.host)
            scene.command("move", MOVER, "--to", incident.host).ok()
    if case.twist == Twist.TREE:
        trees.wait_until_whole(scene, MOVER)
    scene.trial.wait_for_progress()
    scene.finish()


def check_lookup(scene):
    """The mover's old node is off, and the holder is as the fault has left it."""
    scene.finish()
    assert re.search(rf"asking holder \d for rank {MOVER}", scene.log_of(ROOT))


def set_scene(stage, twist):
    layout = 7, "-n 3 --spares 4", NODE_TIMEOUT
    if twist == Twist.LOOKUP:
        # Reductions join rank 1 to both others. Rank 0 stays on a node that knows no better.
        scene = stage(*layout, [*LIGHT_TRAFFIC, "--neighbours", 0, "--late-pairs", 1],
                      timing=["--compute", 0.001], wrapper=["env", "FERRY_LIBRARY_COLLECTIVES=1"])
        # At its 128th collective ferry asks all ranks for their nodes, and without that variable again later.
        scene.trial.job.wait_for_output("step 1300 ")
        time.sleep(3)  # until the links of the start are too old to be greeted
        return scene
    scene = stage(*layout, LIGHT_TRAFFIC + (LARGE_STATE if twist == Twist.LARGE else []),
                  wrapper=trees.WRAPPER if twist == Twist.TREE else ())
    scene.command("move", 0, "--to", PEER).ok()
    return scene


def test_fault(stage, case):
    scene = set_scene(stage, case.twist)
    incident = Incident(scene, case)
    incident.strike()
    if case.must_pass_soon and not case.fatal:
        incident.let_pass()
    if case.victim in PROCESSES and case.fault == "pause":  # the signal may have moved with the rank
        scene.nodes.resume("host4")
    drained = incident.await_drain()
    if (case.victim, case.fault) == ("launcher", "kill"):
        time.sleep(1.5 * NODE_TIMEOUT)
        scene.trial.attach()

    # The answer is taken at its word at once.
    if drained and not (case.victim == "source" and case.fatal):
        scene.nodes.power_off(SOURCE)
        incident.struck_at = time.monotonic()
    ending = ending_of(scene, incident)
    assert ending in case.endings, scene.job.stderr
    if ending != Ending.UNDISTURBED:
        return check_stopped_job(scene, case, incident)
    assert drained or case.drain_may_fail, incident.answer
    if not drained and not case.fatal:
        scene.command(*DRAIN).ok()
    if case.twist == Twist.LOOKUP:
        return check_lookup(scene)
    check_living_job(scene, case, incident)


@pytest.mark.parametrize("role", ["wrapper", "child"])
def test_a_tree_that_has_lost_a_process_at_the_destination_does_not_commit(stage, role):
    scene = set_scene(stage, Twist.TREE)
    drain, parties = scene.hold_at("destination.commit", *DRAIN)
    send_signal([trees.members(scene, MOVER, parties["destination"])[role]], signal.SIGKILL)
    scene.holds.release("destination.commit")
    assert [move["outcome"] for move in drain.wait().ok().json()["moves"]] == ["aborted", "committed"]
    trees.wait_until_whole(scene, MOVER)
    scene.finish()


def test_the_sample_has_every_moment():
    assert {case.moment for case in SAMPLE} == set(MOMENTS)
