"""Ranks that share a pid namespace part, start children and meet again."""

import pytest

from test_node_leaders import PYTHON, Ferry

SCRIPT = """if True:
    import os, subprocess, time
    from mpi4py import MPI
    children = []
    def turn(name):
        while not os.path.exists(name):
            time.sleep(0.01)
    for name in "first", "second":
        turn(name)
        children += [subprocess.Popen(["sleep", "600"]) for _ in range(3)]
        print(name, [child.pid for child in children], flush=True)
    turn("stop")
    for child in children:
        child.kill()"""


@pytest.mark.parametrize("together_first", [False, True])
def test_both_halves_start_children(ferry: Ferry, together_first: bool) -> None:
    job = ferry.start("--local", 3, "--spares", 2, "-n", 2, PYTHON, "-c", SCRIPT).wait_running()
    (ferry.directory / "first").touch()
    job.wait_for_output("first", 2)
    if together_first:
        job.move([0, 1], "local1")
    job.move([0], "local2")
    (ferry.directory / "second").touch()
    job.wait_for_output("second", 2)
    job.move([1], "local2")
    (ferry.directory / "stop").touch()
    job.wait().ok()
