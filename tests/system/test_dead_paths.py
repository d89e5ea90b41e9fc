"""Two nodes are up and take each other's connections, but nothing gets through between them."""

import re
import signal
import time

import pytest

from harness.processes import send_signal

NODE_TIMEOUT = 8
PAIR = ["host1", "host2"]
WARNING = r"host[12] can connect to host[12], but nothing gets through"
# A hello is a packet of 180 bytes, and the packets that ferry calls small have 576.
LOSES_HELLOS, LOSES_FRAMES = 100, 300


@pytest.mark.parametrize("size", [LOSES_HELLOS, LOSES_FRAMES])
def test_a_path_that_connects_and_carries_nothing_stops_the_job(stage, size):
    scene = stage(4, "-n 3 --spares 1", NODE_TIMEOUT)
    scene.network.drop_packets_over(size, PAIR, PAIR)
    run = scene.job.wait()
    assert run.status == 125
    assert re.search(r"nothing got through from node host[12] to node host[12] for over 8 s", run.stderr)
    scene.check_wreck()


def test_the_job_goes_on_if_the_path_carries_again_after_the_warning(stage):
    scene = stage(4, "-n 3 --spares 1", 60)
    scene.network.drop_packets_over(LOSES_HELLOS, PAIR, PAIR)
    scene.job.wait_for(lambda: re.search(WARNING, scene.job.stderr), "a warning")
    scene.network.heal()
    scene.trial.wait_for_progress()
    scene.job.wait_for(lambda: " again" in scene.job.stderr, "the all-clear")
    scene.finish()


def test_a_rank_that_answers_no_call_for_many_node_timeouts_is_no_dead_path(stage):
    scene = stage(4, "-n 3 --spares 1", NODE_TIMEOUT)
    pid = scene.status()["ranks"][2]["pid"]
    send_signal([pid], signal.SIGSTOP)
    scene.network.reset_connections("host2")
    time.sleep(5 * NODE_TIMEOUT)  # longer than a dead path takes to stop the job
    send_signal([pid], signal.SIGCONT)
    scene.trial.wait_for_progress()
    assert "connect" not in scene.job.stderr
    scene.finish()
