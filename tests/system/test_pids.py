"""As under mpirun, a pid names one process on a rank's node, and a move keeps what identifies it."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.scripted_ranks import ScriptedRanks

EITHER_USER = pytest.mark.parametrize("user", ["nobody", pytest.param("root", marks=pytest.mark.privileged)])
SHELL = "result = subprocess.run({!r}, shell=True, capture_output=True, text=True).stdout.split()"
LOOKS = ("kill -0 {0} && echo kill; test -d /proc/{0} && echo directory; "
         "cat /proc/{0}/comm; /usr/bin/python3 -c 'import psutil; print(psutil.pid_exists({0}))'")
ALIVE, GONE = str(["kill", "directory", "sleep", "True"]), str(["False"])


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


def test_ps_finds_a_neighbour(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 1, "-n", 2)
    found = ranks.run(1, SHELL.format("ps -o comm= -p " + ranks.run(0, "result = os.getpid()")))
    ranks.finish()
    assert found == "['python3']"


@EITHER_USER
def test_ps_lists_each_child_of_a_neighbour_once_before_and_after_a_drain(ferry, cluster, user):
    ranks = scripted(ferry, cluster(2).start, "-n", 2, "--spares", 1)
    parent = ranks.run(0, "result = os.getpid()")
    child = ranks.run(0, "child = subprocess.Popen(['sleep', '600']); result = child.pid")
    look = SHELL.format(f"ps -o pid=,comm= --ppid {parent}")
    assert ranks.run(1, look) == str([child, "sleep"])
    ranks.job.drain("host0")
    assert ranks.run(1, look) == str([child, "sleep"])
    ranks.must(0, "child.kill(); child.wait()")
    assert ranks.run(1, look) == "[]"
    ranks.finish()


def test_ps_finds_a_process_of_the_host_and_its_owner_while_that_lives(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 1, "-n", 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner:
        look = SHELL.format(f"ps -o uid=,comm= -p {owner.pid}; stat -c %u /proc/{owner.pid}")
        assert ranks.run(0, look) == str([str(os.getuid()), "cat", str(os.getuid())])
    assert ranks.run(0, look) == "[]"
    ranks.finish()


# procps does so from 4.0.5 on.
def test_a_neighbours_files_open_through_its_directory(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 2, "-n", 2, "--spares", 1)
    child = ranks.run(0, "child = subprocess.Popen(['sleep', '600']); result = child.pid")
    ranks.must(1, f"proc = os.open('/proc', os.O_RDONLY); os.stat('{child}', dir_fd=proc)")
    ranks.must(1, f"held = os.open('{child}', os.O_RDONLY | os.O_DIRECTORY, dir_fd=proc); os.close(proc)")
    look = "with open(os.open('{}', os.O_RDONLY, dir_fd=held)) as file: result = file.read().strip()"
    assert ranks.run(1, look.format("comm")) == "sleep"
    ranks.job.drain("local0")
    assert ranks.run(1, look.format("comm")) == "sleep"
    assert ranks.run(1, look.format("environ")) == "PermissionError"
    ranks.must(0, "child.kill(); child.wait()")
    assert ranks.run(1, look.format("comm")) == "FileNotFoundError"
    ranks.finish()


def test_a_rank_moves_while_it_runs_ps_without_a_pause(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 2, "-n", 2, "--spares", 1)
    parent = ranks.run(0, "result = os.getpid()")
    script = f"until test -e enough; do ps -p {parent} >/dev/null && echo alive || echo dead; done"
    ranks.must(1, f"looker = subprocess.Popen({script!r}, shell=True)")
    for node in ["local1", "local0"] * 3:
        ranks.job.wait_for_output("alive", ranks.job.stdout.count("alive") + 1)
        ranks.job.move([0, 1], node)
    (ferry.directory / "enough").touch()
    assert ranks.run(1, "result = looker.wait()") == "0"
    assert "dead" not in ranks.finish().stdout


def test_psutil_describes_every_listed_process_and_takes_no_stranger_for_a_child(ferry):
    ranks = scripted(ferry, ferry.start, "--local", 1, "-n", 2)
    neighbour = ranks.run(0, "result = os.getpid()")
    found = ranks.run(1, f"""if True:
        import psutil
        child = psutil.Popen(['sleep', '600'])
        pids = [each.info['pid'] for each in psutil.process_iter(['pid', 'name', 'cwd', 'num_fds', 'environ'])]
        result = pids.count({neighbour}), psutil.Process().children(recursive=True) == [child]
        child.kill()""")
    assert found == "(1, True)"
    ranks.finish()


@EITHER_USER
def test_a_rank_respects_the_dot_lock_of_a_process_of_its_host_while_that_lives(ferry, cluster, user):
    ranks = scripted(ferry, cluster(2).start, "-n", 1, "--spares", 1)
    attempt = SHELL.format("dotlockfile -p -r 0 lock && echo taken")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner:
        (ferry.directory / "lock").write_text(f"{owner.pid}\n")
        while_it_lives = ranks.run(0, attempt)
    afterwards = ranks.run(0, attempt)
    ranks.finish()
    assert (while_it_lives, afterwards) == ("[]", "['taken']")


@pytest.mark.privileged
@pytest.mark.parametrize("user", ["root"])
def test_roots_set_group_program_has_its_usual_groups_and_words_however_it_starts(ferry, user):
    program = ferry.directory / "cat"
    shutil.copy("/bin/cat", program)
    os.chown(program, 0, 50)
    program.chmod(0o2755)
    words = [str(program), "/proc/self/status", "/proc/self/cmdline", "/proc/self/maps"]
    starts = (words, ["sh", "-c", '"$@"; :', "sh", *words], ["env", f"PATH={ferry.directory}", "cat", *words[1:]],
              ["/usr/bin/python3", "-c", "import os, sys; os.posix_spawn(sys.argv[1], sys.argv[1:], {}); os.wait()",
               *words])
    for start in starts:
        job = ferry.start("--local", 1, "-n", 1, *start)
        outputs = subprocess.check_output(start, text=True), job.wait().ok().stdout
        native, ranks = (re.findall(r"^(?:Name|Gid|Groups):.*|.*\0", output, re.MULTILINE) for output in outputs)
        assert ranks == native and "Gid:\t0\t50\t50\t50" in ranks
        assert "libferry.so" in outputs[1]


def test_a_rank_and_a_process_that_it_has_left_take_each_other_for_dead(ferry, cluster):
    ranks = scripted(ferry, cluster(2).start, "-n", 1, "--spares", 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as outsider:
        first_pid = Path(f"/proc/{ranks.job.rank(0)['pid']}")
        assert ranks.run(0, f"os.kill({outsider.pid}, 0)") in ("None", "PermissionError")
        ranks.job.drain("host0")
        assert ranks.run(0, f"os.kill({outsider.pid}, 0)") == "ProcessLookupError"
        ranks.job.wait_for(lambda: not first_pid.exists(), "the old process to end")
    ranks.finish()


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
