"""Wrappers, pipelines and children move with their rank."""

import functools
import gzip
from pathlib import Path

import pytest

from harness import SOURCE, Trial, program

WRAPPERS = {
    "without-exec": ["sh", "-c", '"$@" 2> errors.$FERRY_RANK; echo $? > status.$FERRY_RANK', "sh"],
    "tee": ["bash", "-c", 'set -o pipefail; "$@" | tee log.$FERRY_RANK; echo $? > status.$FERRY_RANK', "-"],
    "time": ["sh", "-c", 'exec /usr/bin/time -f %x -o status.$FERRY_RANK timeout 600 "$@"', "sh"],
    "closing-descriptors": ["/usr/bin/python3", "-c", """if True:
        import ctypes, os, subprocess, sys
        os.close(int(os.environ["FERRY_AGENT_FD"])); ctypes.CDLL(None).closefrom(3)
        print(subprocess.call(sys.argv[1:]), file=open("status." + os.environ["FERRY_RANK"], "w"))"""],
    "background": ["bash", "-c", """
        (while kill -0 $$ 2> /dev/null && sleep 0.01; do date | cat > /dev/null; done &)
        "$@" > >(cat) & wait $!; echo $? > status.$FERRY_RANK; sleep 0.5""", "-"],
}


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    return job.wait().ok()


def move_to_and_fro(job, spare="local1", home="local0"):
    for node in spare, home, spare:
        job.move([0], node)


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_wrapped_job_is_drained(ferry, wrapper):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1", wrapper=WRAPPERS[wrapper])
    for node in "local0", "local1":
        trial.job.drain(node)
        trial.job.ferry("undrain", node).ok()
        trial.wait_for_progress()
    for rank in trial.job.status()["ranks"]:
        assert rank["movable"] and Path(f"/proc/{rank['pid']}/comm").read_text() == "traffic\n"
    trial.finish()
    assert "cannot move" not in trial.job.stderr
    assert [(ferry.directory / f"status.{rank}").read_text() for rank in (0, 1)] == ["0\n"] * 2


def test_time_reports_what_the_model_has_used_on_all_its_nodes(ferry):
    model = ("import os, time; from mpi4py import MPI\nwhile time.process_time() < 1: pass\n"
             "print('worked', flush=True)\nwhile not os.path.exists('stop'): time.sleep(0.1)")
    job = ferry.start("--local", 2, "--spares", 1, "/usr/bin/time", "-f", "%U %S", "-o", "used",
                      "sh", "-c", '"$@" | cat', "sh", "/usr/bin/python3", "-c", model)
    job.wait_for_output("worked")
    move_to_and_fro(job.wait_running())
    finish(ferry, job)
    assert 0.95 < sum(map(float, (ferry.directory / "used").read_text().split())) < 1.95


def test_a_compressor_on_a_pipe_gets_every_byte(ferry):
    job = ferry.start("--local", 2, "--spares", 1, program("moves/compressing")).wait_running()
    move_to_and_fro(job)
    lines, status = map(int, finish(ferry, job).stdout.split())
    assert status == 4 << 8
    assert gzip.decompress((ferry.directory / "lines.gz").read_bytes()).split() == [
        b"%d" % line for line in range(lines)]


@pytest.mark.parametrize("how", ["system", "popen", "fork", "vfork", "posix_spawn"])
def test_a_rank_moves_while_it_waits_for_a_child(ferry, how):
    (ferry.directory / "hold").touch()
    job = ferry.start("--local", 2, "--spares", 1, program("moves/forking"), how).wait_running()
    move_to_and_fro(job)
    (ferry.directory / "hold").unlink()
    finish(ferry, job)


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
@pytest.mark.parametrize("nodes", ["local", "host"])
def test_the_workers_of_multiprocessing_move(ferry, request, method, nodes):
    """Stand-in nodes share /dev/shm, and the hosts do not."""
    start = functools.partial(ferry.start, "--local", 3)
    if nodes == "host":
        hosts = request.getfixturevalue("cluster")(3)
        start = hosts.start
        for name in hosts.names:
            hosts.network.hosts[name].shell("mount -t tmpfs -o mode=1777 private /dev/shm")
    script = ferry.directory / "workers.py"
    script.write_text((SOURCE / "tests/programs/moves/workers.py").read_text())
    job = start("-n", 2, "--spares", 1, "/usr/bin/python3", script, method)
    job.wait_for_output("step 1\n")
    move_to_and_fro(job.wait_running(), f"{nodes}2", f"{nodes}0")
    job.wait_for_output("step ", job.stdout.count("step ") + 2)
    finish(ferry, job)
