"""A group with open logs is parted, while its second wave is held and suffers a fault.

A sample runs by default, and all cases with --whole-matrix.
"""

import itertools
import signal
import time

from faults.moments import VOTE, Moment
from faults.waves import Group, between_waves, wait_for_placement
from harness import FERRY, wait_until
from harness.processes import processes_with, send_signal

SOURCE, DESTINATION, ROOT = "host1", "host2", "host0"
OUTAGE_SECONDS = 4  # longer than a source waits for a silent destination


def kill_new_process(scene, rank):
    send_signal(set(processes_with("FERRY_RANK", rank)) & set(scene.network.processes(DESTINATION)), signal.SIGKILL)


def cancel(scene, _rank):
    scene.ferry.spawn(FERRY, "cancel", SOURCE, inside=scene.network.inside("desk"))
    wait_until(lambda: "called off" in scene.log_of(SOURCE), "the cancel to arrive")


OUTAGES = {
    "pause": lambda scene, _: scene.nodes.pause(DESTINATION),
    "partition": lambda scene, _: scene.network.isolate(DESTINATION),
    "one way": lambda scene, _: scene.network.isolate(DESTINATION, hearing=True),
    "source cut off": lambda scene, _: scene.network.isolate(SOURCE),
    "root cut off": lambda scene, _: scene.network.isolate(ROOT),
}
FAULTS = {**OUTAGES, "reset": lambda scene, _: scene.network.reset_connections(DESTINATION), "cancel": cancel,
          "kill": kill_new_process}

# The new process exists from the copy on, and its death after a grant may end the job.
WHOLE = [(point, fault) for point, fault in itertools.product(["source.freeze", "source.copy", *VOTE], FAULTS)
         if fault != "kill" or (point in VOTE and not Moment.at(point).may_be_granted)]
SAMPLE = [("source.copy", "reset"), ("destination.commit", "kill"), ("source.commit", "cancel")]


def pytest_generate_tests(metafunc):
    metafunc.parametrize("point, fault", WHOLE if metafunc.config.getoption("whole_matrix") else SAMPLE)


def test_a_parted_group_ends_on_one_node_with_whole_logs(ferry, stage, point, fault):
    group = Group(ferry, stage)
    scene = group.scene
    drain = between_waves(scene)
    scene.holds.arm(point)
    scene.holds.release("source.flush")
    FAULTS[fault](scene, scene.holds.wait(point)["rank"])
    scene.holds.release(point)
    if fault in OUTAGES:
        time.sleep(OUTAGE_SECONDS)
        scene.network.heal()
        scene.nodes.resume(DESTINATION)
    is_drained = drain.wait().status == 0
    wait_for_placement(scene, [DESTINATION] * 5, [DESTINATION if is_drained else SOURCE] * 5)
    group.finish()
