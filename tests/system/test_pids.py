"""As under mpirun, a pid names one process on a rank's node, and a move keeps what identifies it."""

import subprocess
from pathlib import Path

import pytest

from harness.scripted_ranks import ScriptedRanks

EITHER_USER = pytest.mark.parametrize("user", ["nobody", pytest.param("root", marks=pytest.mark.privileged)])
SHELL = "result = subprocess.run({!r}, shell=True, capture_output=True, text=True).stdout.split()"
LOOKS = ("kill -0 {0} && echo kill; test -d /proc/{0} && echo directory; "
         "cat /proc/{0}/comm; /usr/bin/python3 -c 'import psutil; print(psutil.pid_exists({0}))'")
ALIVE, GONE = str(["kill", "directory", "sleep", "True"]), str(["False"])


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def scripted(ferry, start, *options):
    return ScriptedRanks(ferry.make_directory(ferry.root / "orders"), lambda *words: start(*options, *words))


@EITHER_USER
def test_a_rank_sees_and_signals_its_neighbours_child_before_and_after_a_drain(ferry, cluster, user):
    ranks = scripted(ferry, cluster(2).start, "-n", 2, "--spares", 1)
    child = ranks.run(0, "child = subprocess.Popen(['sleep', '600']); result = child.pid")
    assert ranks.run(1, SHELL.format(LOOKS.format(child))) == ALIVE
    ranks.must(1, f"import psutil; other = psutil.Process({child})")
    ranks.job.drain("host0")
    assert ranks.run(1, SHELL.format(LOOKS.format(child))) == ALIVE
    ranks.must(1, "other.terminate()")
    assert ranks.run(0, "result = child.wait()") == "-15"
    assert ranks.run(1, SHELL.format(LOOKS.format(child))) == GONE
    ranks.finish()


@open_bug("a rank's /proc lists only its own processes")
def test_ps_finds_a_neighbour(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 1, "-n", 2)
    found = ranks.run(1, SHELL.format("ps -o comm= -p " + ranks.run(0, "result = os.getpid()")))
    ranks.finish()
    assert found == "['python3']"


@pytest.mark.parametrize("user", ["nobody", pytest.param("root", marks=[
    pytest.mark.privileged, open_bug("the loader preloads nothing into a set-group-ID program")])])
def test_a_rank_respects_the_dot_lock_of_a_process_of_its_host_while_that_lives(ferry, cluster, user):
    ranks = scripted(ferry, cluster(2).start, "-n", 1, "--spares", 1)
    attempt = SHELL.format("dotlockfile -p -r 0 lock && echo taken")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner:
        (ferry.directory / "lock").write_text(f"{owner.pid}\n")
        while_it_lives = ranks.run(0, attempt)
    afterwards = ranks.run(0, attempt)
    ranks.finish()
    assert (while_it_lives, afterwards) == ("[]", "['taken']")


def test_a_rank_cannot_signal_another_users_process(ferry):
    if not ferry.unprivileged:
        pytest.skip("needs a second user")
    ranks = scripted(ferry, ferry.start, "--local", 1, "-n", 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other:
        assert ranks.run(0, f"os.kill({other.pid}, 15)") == "PermissionError"
    assert other.returncode == 0
    ranks.finish()


def test_a_counter_under_dotlockfile_loses_no_update_over_drains(ferry):
    script = """until test -e stop; do
                  until dotlockfile -p -r 0 lock; do sleep 0.02; done
                  count=$(cat count); sleep 0.05; echo $((count + 1)) >count; echo update
                  dotlockfile -u lock; sleep 0.02
                done"""
    (ferry.directory / "count").write_text("0")
    ferry.give(ferry.directory / "count")
    ranks = scripted(ferry, ferry.start, "--local", 3, "-n", 2, "--spares", 2, "--no-spread")
    for rank in 0, 1:
        ranks.must(rank, f"counter = subprocess.Popen({script!r}, shell=True)")
    for source, destination in ("local0", "local1"), ("local1", "local2"):
        ranks.job.wait_for_output("update", ranks.job.stdout.count("update") + 6)
        ranks.job.drain(source, "--to", destination)
    ranks.job.wait_for_output("update", ranks.job.stdout.count("update") + 6)
    (ferry.directory / "stop").touch()
    assert [ranks.run(rank, "result = counter.wait()") for rank in (0, 1)] == ["0", "0"]
    assert int((ferry.directory / "count").read_text()) == ranks.finish().stdout.count("update")


def test_psutil_knows_a_rank_its_parent_and_its_child_while_they_move(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 2, "-n", 1, "--spares", 1)
    ranks.must(0, """if True:
        import psutil, threading
        child = psutil.Popen(['sleep', '600']); me = psutil.Process(); parent = me.parent(); doubts = []
        def watch():
            while child.is_running() and me.is_running() and parent.is_running():
                pass
            doubts.append(1)
        threading.Thread(target=watch, daemon=True).start()""")
    for node in ["local1", "local0"] * 3:
        ranks.job.move([0], node)
        assert ranks.run(0, "result = doubts, me.children() == [child], parent.pid == os.getppid() > 1 "
                            "and psutil.pid_exists(parent.pid)") == "([], True, True)"
    assert ranks.run(0, "child.kill(); result = int(child.wait())") == "-9"
    ranks.finish()


def test_a_later_process_with_the_pid_of_one_that_has_moved_has_its_own_start_time(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 2, "-n", 1, "--spares", 1)
    ranks.must(0, "import psutil; os.system('true'); child = psutil.Popen(['sleep', '600']); "
                  "first = child.create_time()")
    ranks.job.move([0], "local1")
    found = ranks.run(0, """if True:
        import threading
        child.kill(); child.wait()
        while int(open('/proc/sys/kernel/ns_last_pid').read()) >= child.pid:
            thread = threading.Thread(); thread.start(); thread.join()
        while (later := subprocess.Popen(['true'])).pid < child.pid:
            later.wait()
        result = later.pid == child.pid, psutil.Process(later.pid).create_time() > first""")
    assert found == "(True, True)"
    ranks.finish()


@EITHER_USER
def test_ranks_begin_with_the_pids_that_their_host_shows(ferry, cluster, user):
    ranks = scripted(ferry, cluster(3, slots=2).start, "-n", 6)
    if int(ranks.run(0, "result = int(open('/proc/sys/kernel/pid_max').read())")) < 1 << 22:
        assert int(Path("/proc/sys/kernel/pid_max").read_text()) < 1 << 22
        pytest.skip("needs a pid_max of 4194304, or Linux 6.14")
    for rank in range(6):
        assert ranks.run(rank, "result = os.getpid()") == str(ranks.job.rank(rank)["pid"])
    ranks.finish()


def test_a_semaphore_that_was_opened_on_two_nodes_lasts_until_its_second_close(ferry, cluster):
    hosts = cluster(2, private_directory="/dev/shm")
    ranks = scripted(ferry, hosts.start, "-n", 1, "--spares", 1)
    ranks.must(0, "import ctypes; c = ctypes.CDLL(None); c.sem_open.restype = ctypes.c_void_p\n"
                  "def open_it(): return c.sem_open(b'/turns', os.O_CREAT, 0o600, 0)\n"
                  "first = ctypes.c_void_p(open_it())")
    ranks.job.drain("host0")
    calls = "open_it() == first.value, c.sem_close(first), c.sem_post(first), c.sem_unlink(b'/turns')"
    assert ranks.run(0, f"result = {calls}") == "(True, 0, 0, 0)"
    assert ranks.run(0, "result = open_it() == first.value, c.sem_close(first), c.sem_close(first)") == "(False, 0, -1)"
    ranks.finish()


def test_proc_lists_the_parent_once_before_and_after_a_move(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 2, "-n", 1, "--spares", 1)
    parent = ranks.run(0, "result = os.getppid()")
    for node in None, "local1":
        if node:
            ranks.job.move([0], node)
        assert ranks.run(0, SHELL.format(f"ps -o pid= -p 1,{parent}")) == str(["1", parent])
        counts = f"result = [os.listdir(path).count('{parent}') for path in ('/proc', '/proc/1/task')]"
        assert ranks.run(0, counts) == "[1, 1]"
    assert ranks.run(0, "os.makedirs('like/1/task/2'); result = os.listdir('like')") == "['1']"
    ranks.finish()


# clone3 with set_tid, which needs root. It leaves a sleeping child with the pid.
SPAWN_WITH_PID = """if True:
    import ctypes, signal
    wanted = ctypes.c_int({})
    arguments = struct.pack('11Q', 0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(wanted), 1, 0)
    result = ctypes.PyDLL(None).syscall(435, arguments, len(arguments))
    if result == 0:
        os.execvp('sleep', ['sleep', '600'])"""


@pytest.mark.privileged
@pytest.mark.parametrize("user", ["root"])
@pytest.mark.parametrize("size", ["small", "large"])
def test_a_ranks_kill_does_not_reach_another_jobs_rank_with_the_same_pid(ferry, user, size):
    def start(name, *words):
        job = ferry.start("--job", name, "--local", 1, *words)
        job.ferry = lambda *command: ferry.command(*command, "--job", name)
        return job

    own = scripted(ferry, start, "own", "-n", 2)
    other = ScriptedRanks(ferry.make_directory(ferry.root / "other"), lambda *words: start("other", "-n", 1, *words))
    pid = 32000 if size == "small" else int(own.run(0, "result = int(open('/proc/sys/kernel/pid_max').read())")) - 9
    for ranks in other, own:
        assert ranks.run(0, SPAWN_WITH_PID.format(pid)) == str(pid)
        own.must(1, f"os.kill({pid}, 0)")
    own.must(1, f"os.kill({pid}, 15)")
    other.must(0, f"os.kill({pid}, 9)")
    assert [ranks.run(0, f"result = os.waitpid({pid}, 0)[1]") for ranks in (own, other)] == ["15", "9"]
    own.finish()
    other.finish()
