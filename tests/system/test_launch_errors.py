"""A launch that cannot work gives one clear error and the right status, and starts nothing."""

import os
import signal
import socket
import subprocess

import pytest

from harness import FERRY, Ferry, example, is_alive, program, wait_until

ENDS = program("launch/ends")


def check_error(finished, status, *words):
    assert (finished.status, finished.stdout) == (status, ""), finished.stderr
    (line,) = finished.stderr.splitlines()
    assert line.startswith("ferry: ") and all(word in line for word in words), line


@pytest.mark.parametrize("arguments, words", [
    ([], "PROGRAM is required"),
    (["--speed", "true"], "--speed"),
    (["-n", "many", "true"], "many"),
    (["-n", -1, "true"], "-1"),
    (["-n", 0, "true"], "not 0"),
    (["--local", 0, "true"], "--local"),
    (["--local", 2, "--spares", 2, "true"], "--spares 2"),
    (["--local", 2, "--host", "a", "true"], "--local"),
    (["--node-timeout", 0, "true"], "--node-timeout"),
    (["--launcher", "none", "true"], "--hostfile"),
    (["--launcher", "slurm", "true"], "sbatch"),
    (["--hand-back", "true"], "--hand-back needs"),
    (["--launcher", "none", "--host", "a", "true"], "no key file"),
    (["--hostfile", "absent", "true"], "absent: No such file"),
    (["--host", "a[1-", "true"], "brackets"),
    (["--host", "a:2,b:2", "-n", 5, "true"], "5 ranks need 5, and the nodes that are not spares have 4"),
])
def test_bad_usage(ferry, arguments, words):
    check_error(ferry.run(*arguments), 2, words)
    ferry.check_nothing_left()


def test_a_bad_host_file(ferry):
    (ferry.directory / "hosts").write_text("a slots=2\nb slots=two\n")
    check_error(ferry.run("--hostfile", "hosts", "true"), 2, "hosts", "line 2", "'two'")


@pytest.mark.parametrize("arguments, status, words", [
    (["./absent"], 127, "./absent"),
    (["absent"], 127, "absent"),
    (["/etc/passwd"], 126, "Permission denied"),
    (["--wdir", "/absent", "true"], 125, "cannot enter /absent"),
])
def test_a_program_that_cannot_start(ferry, arguments, status, words):
    check_error(ferry.run("--local", 3, "-n", 6, *arguments), status, words)
    ferry.check_nothing_left()


@pytest.mark.parametrize("settings, words", [
    (["OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,tcp"], "did not load ferry"),
    (["--unset=FLUX_JOB_ID", "--unset=OMPI_MCA_pmix"], "cannot find ferry"),
])
def test_a_script_that_takes_mpi_off_ferry(ferry, settings, words):
    check_error(ferry.run("--local", 2, "env", *settings, ENDS, "return"), 125, words)
    ferry.check_nothing_left()


SCRUBBERS = [
    ["env", "-i"],
    ["bash", "-c", 'exec -c "$@"', "bash"],
    ["sh", "-c", 'env -i sh -c \'"$@"\' sh "$@"; true', "sh"],
    ["python3", "-c", "import os, sys; os.execve(sys.argv[1], sys.argv[1:], {})"],
    ["python3", "-c", "import os, sys; os.posix_spawn(sys.argv[1], sys.argv[1:], {}); os.wait()"],
    ["python3", "-c", "import os, sys; os.environ.clear(); os.system(' '.join(sys.argv[1:]))"]]


@pytest.mark.parametrize("wrapper", SCRUBBERS, ids=["env", "bash", "nested", "execve", "spawn", "system"])
def test_a_wrapper_that_empties_the_environment(ferry, wrapper):
    check_error(ferry.run("--local", 2, "-n", 4, *wrapper, ENDS, "return"), 125,
                "cannot find ferry", "env -i")
    assert ferry.run("--local", 2, "-n", 4, *wrapper, "/bin/echo", "ran").ok().stdout == "ran\n" * 4
    ferry.check_nothing_left()


STATIC_WRAPPER = program("strangers/static_wrapper")
UNSEEN_SCRUBBERS = [
    [STATIC_WRAPPER],
    ["--native", "sh", "-c", 'sleep 1; "$@"; true', "sh", STATIC_WRAPPER],
    ["python3", "-c", "import ctypes, os, sys; os.environ.clear();"
                      "ctypes.CDLL('libc.so.6').system(' '.join(sys.argv[1:]).encode())"]]


@pytest.mark.parametrize("wrapper", UNSEEN_SCRUBBERS, ids=["static", "nested", "system"])
def test_a_wrapper_that_drops_even_the_preload(ferry, wrapper):
    run = ferry.run("--local", 2, "-n", 4, *wrapper, "/usr/bin/env", "PATH=/usr/bin",
                    f"TMPDIR={ferry.directory}", ENDS, "never")
    assert run.status == 125 and f"{ENDS} has loaded MPI without ferry" in run.stderr
    assert ferry.run("--local", 2, "-n", 4, *wrapper, "/bin/sleep", 1).ok().stderr == ""
    ferry.check_nothing_left()


def test_a_missing_ssh(ferry):
    check_error(ferry.run("--host", "near,far", "--ssh", "/absent", "true"), 125, "/absent")
    ferry.check_nothing_left()


def test_a_home_that_cannot_be_written(ferry):
    finished = ferry.run("--local", 3, "touch", "ran", env={"FERRY_HOME": "/proc/ferry"})
    check_error(finished, 125, "/proc/ferry")
    ferry.check_nothing_left()
    assert not (ferry.directory / "ran").exists()


# With 18 nodes the launcher talks to the even ones, and each of those to the next.
@pytest.mark.parametrize("index", [4, 17])
def test_an_agent_that_is_not_there(ferry, standing, index):
    nodes = standing(18)
    nodes.stop(index)
    check_error(ferry.run(*nodes.options(), "touch", "ran"), 125, f"node n{index}:", "refused")
    nodes.start(index)
    nodes.check_idle()


def test_an_agent_that_is_silent(ferry, standing):
    nodes = standing(2)
    os.kill(nodes.agents[1].pid, signal.SIGSTOP)
    check_error(ferry.run(*nodes.options(), "touch", "ran"), 125, "node n1:", "no answer")
    os.kill(nodes.agents[1].pid, signal.SIGCONT)
    nodes.check_idle()


def test_a_launch_can_be_interrupted(ferry, standing):
    nodes = standing(2)
    with socket.create_server(("127.0.0.1", 0)) as mute:
        nodes.ports.append(mute.getsockname()[1])
        job = ferry.start(*nodes.options(), "touch", "ran")
        with mute.accept()[0]:
            os.kill(job.pid, signal.SIGINT)
            check_error(job.wait(), 130, "SIGINT")
    nodes.ports.pop()
    nodes.check_idle()


def test_a_wrong_key(ferry, standing):
    nodes = standing(3)
    nodes.stop(2)
    nodes.start(2, key=nodes.make_key("other"))
    check_error(ferry.run(*nodes.options(), "touch", "ran"), 125, "node n2:", "same key")
    nodes.ports.pop()
    nodes.check_idle()


def test_a_key_that_others_can_read(ferry, standing):
    nodes = standing(1)
    nodes.key.chmod(0o644)
    check_error(ferry.run(*nodes.options(), "true"), 2, "chmod 600")
    check_error(ferry.command("agent", "--key", nodes.key), 1, "chmod 600")


def test_one_agent_under_two_names(ferry, standing):
    nodes = standing(1)
    hosts = f"localhost:{nodes.ports[0]},127.0.0.1:{nodes.ports[0]}"
    finished = ferry.run("--launcher", "none", "--key", nodes.key, "--host", hosts, "touch", "ran")
    check_error(finished, 125, "list each agent once")
    nodes.check_idle()


def test_a_busy_agent(ferry, standing):
    nodes = standing(2)
    first = ferry.start(*nodes.options(), "--job", "tides", ENDS, "never").wait_running()
    check_error(ferry.run(*nodes.options(), "touch", "ran"), 125, "busy with job tides")
    (ferry.directory / "stop").touch()
    first.wait().ok()
    nodes.check_idle()


def test_an_agent_that_keeps_output_says_so_and_can_still_be_stopped(ferry, standing):
    nodes = standing(1)
    ferry.run(*nodes.options(), "--detach", "echo", "unread").ok()
    wait_until(lambda: "ferry attach --job echo" in ferry.run(*nodes.options(), "true").stderr,
               "the agent to name the way out")
    assert nodes.stop(0, signal.SIGTERM).status == 0
    ferry.check_nothing_left()


def test_standing_agents_are_as_new_after_each_job(ferry, standing):
    nodes = standing(3)

    def descriptors():
        return [len(os.listdir(f"/proc/{agent.pid}/fd")) for agent in nodes.agents]

    fresh = descriptors()
    for how, status in [(["return"], 0), (["crash"], 139), (["abort", 9], 9), (["return"], 0)]:
        assert ferry.run(*nodes.options(), ENDS, *how).status == status
    wait_until(lambda: descriptors() == fresh, "the agents to close what the jobs opened", 60)
    assert [nodes.stop(index, signal.SIGTERM).status for index in range(3)] == [0, 0, 0]
    ferry.check_nothing_left()


@pytest.mark.parametrize("unmeant", [signal.SIGUSR1, signal.SIGHUP])
def test_an_agent_that_says_it_listens_is_ready_for_signals(ferry, standing, unmeant):
    """On the test's own core, so that its line wakes the test before the agent can go on."""
    key = standing(0).key
    os.chown(key, os.geteuid(), -1)  # this agent runs as the test's own user
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        for _ in range(10):
            with subprocess.Popen(["nice", FERRY, "agent", "--listen", "127.0.0.1:0", "--key", key],
                                  env=ferry.environment, stderr=subprocess.PIPE) as agent:
                agent.stderr.readline()
                agent.send_signal(unmeant)
                agent.terminate()
            assert agent.returncode == 0
    finally:
        os.sched_setaffinity(0, cores)


def test_a_spare_that_restarts_rejoins_empty(ferry, standing):
    nodes = standing(3)
    job = ferry.start(*nodes.options(), "--spares", 1, ENDS, "never").wait_running()
    nodes.stop(2)
    nodes.start(2)
    job.wait_for(lambda: job.node("n2")["pid"] == nodes.agents[2].pid, "the spare to rejoin")
    assert (job.node("n2")["state"], job.node("n2")["ranks"]) == ("spare", [])
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_a_host_that_restarts_never_starts_its_ranks_again(ferry, standing):
    nodes = standing(2)
    job = ferry.start(*nodes.options(), "--node-timeout", 10, "sh", "-c",
                      f"echo $FERRY_RANK >> starts; exec {ENDS} never").wait_running()
    rank = job.rank(1)["pid"]
    nodes.stop(1)
    nodes.start(1)
    finished = job.wait()
    assert finished.status == 125 and "n1" in finished.stderr
    assert sorted((ferry.directory / "starts").read_text().split()) == ["0", "1"]
    assert not is_alive(rank)


def test_a_launch_with_too_few_processes_ends_with_an_error(ferry):
    """Each limit stops the launch at a later thread or process. The user namespace has a count of its own."""
    if os.geteuid() == 0 and not ferry.unprivileged:
        pytest.skip("no limit on threads binds root")
    for limit in range(1, 100):
        finished = ferry.execute("unshare", "--map-current-user", "prlimit", f"--nproc={limit}",
                                 FERRY, "run", "-n", 1, example("traffic"), "--steps", 1)
        assert "terminate called" not in finished.stderr, limit
        assert "without namespaces" not in finished.stderr, limit
        if finished.status == 0:
            break
        assert finished.status == 125 and "ulimit -u" in finished.stderr, (limit, finished)
    assert limit > 5 and "digest" in finished.stdout


def test_a_very_low_limit_of_descriptors_is_named(ferry: Ferry) -> None:
    finished = ferry.execute("prlimit", "--nofile=100", FERRY, "run", "--local", 1, "-n", 1, "true")
    assert finished.status == 0 or "ulimit -n" in finished.stderr, finished
