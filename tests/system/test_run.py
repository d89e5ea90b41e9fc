"""`ferry run` on stand-in nodes behaves as mpirun does, and leaves nothing behind."""

import os
import re
import signal
import socket
import stat
import subprocess
import time
from pathlib import Path

import pytest

from harness import FERRY, is_alive, program, wait_until
from harness.standing import StandingAgents

ENDS = program("launch/ends")
CPUS = "echo $FERRY_RANK $(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')"
UNTIL_STOPPED = "echo ready; until [ -e stop ]; do sleep 0.05; done"


def start_mpi_job(ferry, *options):
    job = ferry.start("-n", 4, *options, ENDS, "never")
    job.wait_for_output("ready", 4)
    return job.wait_running()


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    return job.wait().ok()


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


def test_ranks_start_in_equal_blocks(ferry):
    job = start_mpi_job(ferry, "--local", 4, "--spares", 1)
    assert [(node["name"], node["ranks"]) for node in job.status()["nodes"]] == [
        ("local0", [0, 1]), ("local1", [2]), ("local2", [3]), ("local3", [])]
    assert finish(ferry, job).stderr == ""
    ferry.check_nothing_left()


@pytest.mark.many_pipes
def test_the_job_reaches_nodes_many_levels_down(ferry):
    finished = ferry.run("--local", 300, "-n", 300, "sh", "-c", "echo $FERRY_RANK").ok()
    assert sorted(map(int, finished.lines())) == list(range(300))
    ferry.check_nothing_left()


def test_options_stop_at_the_program(ferry):
    words = ["-n", "--help", "--", "[1,2]", "", "a b", "-np"]
    finished = ferry.run("-np", 1, "-local", 1, "printf", "<%s>", *words).ok()
    assert finished.stdout == "".join(f"<{word}>" for word in words)


def test_ranks_inherit_environment_directory_and_limits_but_no_ignored_signal(ferry):
    script = 'echo "$KEPT $SET $(pwd) $(ulimit -Sn)"; env --list-signal-handling true 2>&1'
    finished = ferry.execute("prlimit", "--nofile=700:", FERRY, "run", "--local", 2, "-x", "KEPT",
                             "-x", "SET=a,b=c", "sh", "-c", script, env={"KEPT": "yes"}).ok()
    assert finished.lines() == 2 * [f"yes a,b=c {ferry.directory} 700"]


def test_closed_standard_streams_are_no_harm(ferry):
    ferry.execute("sh", "-c", f"{FERRY} run --local 2 sh -c 'cat; echo' <&- >&- 2>&-").ok()
    ferry.check_nothing_left()


def test_only_rank_0_reads_input(ferry):
    finished = ferry.run("--local", 2, "sh", "-c", "echo $FERRY_RANK $(cat)", input="tide").ok()
    assert finished.lines() == ["0 tide", "1"]


@pytest.mark.parametrize("how, status, words", [
    (["abort", 7], 7, "rank 1 on node local0"),
    (["abort", 256], 1, "rank 1 on node local0"),
    (["exit", 3], 3, "rank 1 on node local0 exited with status 3"),
    (["exit", 0], 1, "without calling MPI_Finalize"),
    (["return", 5], 5, "exited with status 5"),
    (["crash"], 139, "rank 1 on node local0 was killed by signal 11"),
])
def test_a_failing_rank_ends_the_job(ferry, how, status, words):
    finished = ferry.run("--local", 2, "-n", 4, ENDS, *how)
    assert (finished.status, finished.stdout) == (status, "last words\n")
    said = [line for line in finished.stderr.splitlines() if line.startswith("ferry: ")]
    assert len(said) == 1 and words in said[0], finished.stderr
    ferry.check_nothing_left()


@pytest.mark.parametrize("rank", [0, 3])
def test_a_rank_that_never_reaches_mpi_init_ends_the_job(ferry, rank):
    finished = ferry.run("--local", 2, "-n", 4, "sh", "-c",
                         f"[ $FERRY_RANK = {rank} ] || exec {ENDS} never")
    assert finished.status == 1 and f"rank {rank}" in finished.stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupt_sends_term_and_then_kill(ferry, number):
    job = ferry.start("--local", 2, "sh", "-c",
                      "trap 'echo term' TERM; echo ready; while :; do sleep 1 & wait; done")
    job.wait_for_output("ready", 2)
    os.killpg(job.pid, number)
    finished = job.wait()
    assert (finished.status, finished.stdout.count("term")) == (128 + number, 2)
    ferry.check_nothing_left()


def test_user_signals_reach_every_rank_once(ferry):
    job = ferry.start("--local", 2, "-n", 3, "sh", "-c",
                      f"trap 'echo one' USR1; trap 'echo two' USR2; {UNTIL_STOPPED}")
    job.wait_for_output("ready", 3)
    for number, word in (signal.SIGUSR1, "one"), (signal.SIGUSR2, "two"):
        os.kill(job.pid, number)
        job.wait_for_output(word, 3)
    assert finish(ferry, job).lines() == 3 * ["one"] + 3 * ["ready"] + 3 * ["two"]


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGUSR2])
def test_a_user_signal_at_the_very_end_does_not_replace_the_exit_status(ferry, number):
    job = ferry.start("--local", 2, "sh", "-c", f"trap '' USR1 USR2; {UNTIL_STOPPED}")
    job.wait_for_output("ready", 2)
    (ferry.directory / "stop").touch()
    while job.is_running():
        os.kill(job.pid, number)
        time.sleep(0.0001)
    job.wait().ok()


def test_the_job_can_be_suspended_and_continued(ferry):
    job = start_mpi_job(ferry, "--local", 2)
    pids = [job.pid, *(rank["pid"] for rank in job.status()["ranks"])]
    os.kill(job.pid, signal.SIGTSTP)
    wait_until(lambda: all(state_of(pid) == "T" for pid in pids), "all to stop")
    os.kill(job.pid, signal.SIGCONT)
    assert finish(ferry, job).stdout.count("done") == 4


def test_a_suspended_job_can_be_stopped_and_its_launcher_says_so(ferry):
    job = start_mpi_job(ferry, "--local", 2)
    pids = [job.pid, *(rank["pid"] for rank in job.status()["ranks"])]
    os.kill(job.pid, signal.SIGTSTP)
    wait_until(lambda: all(state_of(pid) == "T" for pid in pids), "all to stop")
    stop = job.ferry("stop")
    os.kill(job.pid, signal.SIGCONT)
    stop.ok()
    assert re.search("`ferry stop`|another launcher has taken the job over", job.wait().stderr)


def test_a_library_of_another_version_than_the_agent_stops_the_job(ferry):
    run = ferry.run("-n", 1, "sh", "-c", f"FERRY_WIRE_VERSION=$((FERRY_WIRE_VERSION - 1)) exec {ENDS} never")
    own, agents = map(int, re.search(r"library has wire version (\d+) and its agent has (\d+)", run.stderr).groups())
    assert run.status == 125 and own == agents + 1


def test_a_keeper_of_another_version_than_the_agent_says_so():
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs, open(os.devnull) as orders:
        socket.send_fds(ours, [b"1"], [orders.fileno()])
        keeper = Path(FERRY).parents[1] / "lib/ferry/ferry-keeper"
        assert subprocess.run(["sh", "-c", 'exec "$0" 3<&0 </dev/null', keeper], stdin=theirs).returncode == 1
        assert re.search(rb"ferry-keeper has wire version \d+ and its agent has 1;", ours.recv(4096))


def test_a_time_limit_ends_the_job(ferry):
    assert ferry.run("--timeout", 0.2, "sleep", 1000).status == 110
    ferry.check_nothing_left()


@pytest.mark.parametrize("mode", [[], ["--native"]])
def test_children_of_ranks_go_with_the_job(ferry, mode):
    ferry.run("--local", 2, *mode, "--leftovers", "kill", "sh", "-c", "setsid sleep 1000 >/dev/null 2>&1 &").ok()
    ferry.check_nothing_left()


def test_the_death_of_a_spare_is_no_error(ferry):
    job = start_mpi_job(ferry, "--local", 3, "--spares", 1)
    job.kill_node("local2")
    job.wait_for(lambda: job.node("local2")["state"] == "lost", "the spare to be missed")
    assert finish(ferry, job).stdout.count("done") == 4
    ferry.check_nothing_left()


@pytest.mark.parametrize("node", ["local0", "local1"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGINT])
def test_the_death_of_a_host_stops_the_job_before_the_node_timeout(ferry, node, number):
    job = start_mpi_job(ferry, "--local", 2, "--node-timeout", 100_000)
    os.kill(job.node(node)["pid"], number)
    finished = job.wait()
    assert finished.status == 125 and node in finished.stderr
    ferry.check_nothing_left()


def test_the_job_outlives_the_launcher_and_lets_go_of_its_pipes(ferry):
    job = ferry.spawn("sh", "-c", f"setsid {FERRY} run --local 2 {ENDS} never 2>&1 | cat")
    job.wait_for_output("ready", 2)
    status = ferry.command("status", "--json").ok().json()
    agent = status["nodes"][0]["pid"]
    launcher = int(Path(f"/proc/{agent}/stat").read_text().rpartition(") ")[2].split()[1])
    os.killpg(launcher, signal.SIGKILL)
    job.wait()
    assert all(is_alive(rank["pid"]) for rank in status["ranks"])
    attached = ferry.spawn(FERRY, "attach")
    assert finish(ferry, attached).stdout.count("done") == 2
    ferry.check_nothing_left()


def test_the_key_is_in_a_private_file_and_nowhere_else(ferry):
    job = start_mpi_job(ferry, "--local", 2)
    (contact,) = ferry.home.glob("jobs/*")
    (key,) = ferry.home.glob(f"keys/{contact.stem}")
    for file in (contact, key):
        assert [stat.S_IMODE(path.stat().st_mode) for path in (file, file.parent)] == [0o600, 0o700]
    for secret in re.findall(rb"[0-9a-f]{64}", ferry.command_lines_and_environments()):
        assert secret.decode() in str(os.environ)
    finish(ferry, job)


def test_a_call_that_a_dying_agent_resets_clears_its_contact(ferry):
    job = ferry.start("sh", "-c", UNTIL_STOPPED)
    job.wait_for_output("ready")
    agent = job.status()["nodes"][0]["pid"]
    port = wait_until(lambda: re.search(r"port (\d+)", next(ferry.home.glob("logs/local0.*")).read_text()), "the log")[1]
    os.kill(agent, signal.SIGSTOP)
    wait_until(lambda: "State:\tT" in Path(f"/proc/{agent}/status").read_text(), "the agent to stop")
    job.process.kill()
    status = ferry.spawn(FERRY, "status")
    wait_until(lambda: ferry.execute("ss", "-Hltn", f"sport = :{port}").stdout.split()[1] != "0", "the call")
    os.kill(agent, signal.SIGKILL)
    assert "is not running" in status.wait().stderr
    assert not list(ferry.home.glob("jobs/*"))


def test_commands_pick_a_job_by_name_and_clear_stale_contacts(ferry):
    first, second = (ferry.start("--job", name, "sh", "-c", UNTIL_STOPPED) for name in "ab")
    for job in first, second:
        job.wait_for_output("ready")
    assert "several jobs" in ferry.command("status").stderr
    assert ferry.run("--job", "a", "true").status == 2
    agent = ferry.command("status", "--json", "--job", "b").ok().json()["nodes"][0]["pid"]
    second.process.kill()
    os.kill(agent, signal.SIGKILL)
    wait_until(lambda: not is_alive(agent), "the agent to die")
    assert ferry.command("status", "--json").ok().json()["job"] == "a"
    finish(ferry, first)
    ferry.check_nothing_left()


class TestBinding:
    """Cores are claimed across the machine, so these get a /dev/full, and so claims, of their own."""

    @pytest.fixture
    def two_cores(self, ferry):
        cores = {Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list").read_text():
                 cpu for cpu in os.sched_getaffinity(0)}
        if os.geteuid() != 0 or len(cores) < 2:
            pytest.skip("needs root and two cores")
        self.cpus = [str(cpu) for cpu in sorted(cores.values())[-2:]]
        self.inside = ["taskset", "-c", ",".join(self.cpus), "unshare", "--mount", "sh", "-ec",
                       f"mount -t tmpfs none {ferry.make_directory(ferry.root / 'dev')}; "
                       f"mknod -m 666 {ferry.root}/dev/full c 1 7; "
                       f'mount --bind {ferry.root}/dev/full /dev/full; exec "$@"', "sh"]

    def cpus_of_ranks(self, ferry, *options, **keywords):
        finished = ferry.run(*options, "sh", "-c", CPUS, inside=self.inside, **keywords).ok()
        return sorted(line.split()[1:] for line in finished.lines())

    def test_nodes_on_one_machine_take_different_cores(self, ferry, two_cores):
        script = f"{CPUS}; touch $FERRY_RANK; until [ -e 0 -a -e 1 ]; do sleep 0.01; done"
        finished = ferry.run("--local", 2, "sh", "-c", script, inside=self.inside).ok()
        assert {line.partition(" ")[2] for line in finished.lines()} == set(self.cpus)

    def test_a_rank_that_moves_takes_a_free_core(self, ferry, two_cores):
        job = ferry.start("--local", 2, "--spares", 1, ENDS, "never", inside=self.inside)
        job.wait_for_output("ready")
        before = os.sched_getaffinity(ferry.command("status", "--json").json()["ranks"][0]["pid"])
        ferry.command("drain", "local0").ok()
        after = os.sched_getaffinity(ferry.command("status", "--json").json()["ranks"][0]["pid"])
        assert [str(cpu) for cpu in sorted([*before, *after])] == self.cpus
        finish(ferry, job)

    def test_a_rank_with_threads_gets_a_core_for_each(self, ferry, two_cores):
        assert self.cpus_of_ranks(ferry, "-n", 1, env={"OMP_NUM_THREADS": "2"}) == [self.cpus]

    @pytest.mark.parametrize("options", [("-n", 3, "--bind-to", "core"), ("-n", 2, "--bind-to", "none")])
    def test_ranks_stay_unbound(self, ferry, two_cores, options):
        assert self.cpus_of_ranks(ferry, "--local", 2, *options) == options[1] * [self.cpus]


@pytest.mark.parametrize("mask", [0o077, 0o002])
def test_standing_agents_give_ranks_the_launchers_umask(ferry, mask):
    agents = ferry.own(StandingAgents(ferry, 2))
    assert ferry.run(*agents.options(), "sh", "-c", "umask", umask=mask).ok().lines() == 2 * [f"{mask:04o}"]
