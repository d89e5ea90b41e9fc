"""A file server that stops answering one node, at any moment of a move.

A sample of the moments runs by default, and all of them with --whole-matrix.
"""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from faults.moments import MOMENTS, Moment
from faults.scene import Scene
from harness import Trial, wait_until
from harness.processes import send_signal
from test_local_files import finish, hosts, start

SOURCE, FIRST, SECOND = "host1", "host2", "host3"
NODE_TIMEOUT = 12  # shorter than a hang, so an agent that waited for it would be lost
STALL_SECONDS_MAX = 30

WHOLE = [(moment.point, victim) for moment in MOMENTS for victim in ("source", "destination")]
SAMPLE = [("source.prepare", "source"), ("source.replay", "source"), ("source.freeze", "source"),
          ("source.copy", "source"), ("source.commit", "source"), ("destination.prepare", "destination"),
          ("source.twin-start", "destination"), ("source.freeze", "destination"),
          ("destination.resume", "destination")]


def pytest_generate_tests(metafunc):
    if "point" in metafunc.fixturenames:
        metafunc.parametrize("point, victim", WHOLE if metafunc.config.getoption("whole_matrix") else SAMPLE)


class Server:
    """One directory that each node mounts through a client of its own. The ranks hold files there, and never use them."""

    def __init__(self, ferry):
        if not os.access("/dev/fuse", os.W_OK):
            pytest.skip("the kernel offers no /dev/fuse")
        self._exported, self.directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
        (self._exported / "input").write_text("input")
        self.wrapper = ["sh", "-c", 'exec 7<"$0/input" 8>>"$0/log.$$"; exec "$@"', self.directory]
        self._clients = {}

    def mount(self, nodes):
        nodes.run_options += ["--accept", "fuse"]
        for name in nodes.names:
            before = set(nodes.network.processes(name))
            nodes.network.hosts[name].shell(
                f"bindfs -o entry_timeout=0,attr_timeout=0 {self._exported} {self.directory} >/dev/null")
            self._clients[name] = list(set(nodes.network.processes(name)) - before)

    @contextlib.contextmanager
    def hung_at(self, name):
        send_signal(self._clients[name], signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(self._clients[name], signal.SIGCONT)


def longest_stall(scene, drain):
    """In seconds, until the job has made progress after the drain's end."""
    longest, steps, stepped_at = 0, 0, time.monotonic()
    while longest <= STALL_SECONDS_MAX:
        was_over = not drain.is_running()
        time.sleep(0.2)
        longest = max(longest, time.monotonic() - stepped_at)
        if (now := scene.job.stdout.count("step ")) > steps:
            steps, stepped_at = now, time.monotonic()
            if was_over:
                break
    return longest


def test_a_hung_file_system_costs_a_move_at_most(ferry, namespaces, point, victim):
    server = Server(ferry)
    scene = Scene(ferry, 4, "-n 2 --spares 2", NODE_TIMEOUT, wrapper=server.wrapper, set_up=server.mount)
    drain, parties = scene.hold_at(point, "drain", SOURCE, "--to", f"{FIRST},{SECOND}")
    with server.hung_at(parties[victim]):
        scene.holds.release(point)
        assert longest_stall(scene, drain) <= STALL_SECONDS_MAX
        answer = drain.wait()
        assert answer.status == 0 or (victim == "source" and not Moment.at(point).copied), answer
        for move in answer.json()["moves"]:
            assert move["outcome"] == "committed" or re.search(rf"{server.directory}\b|twin", move["reason"]), move
        assert answer.status == 0 or str(server.directory) in answer.stderr
        assert answer.status == 0 or len(answer.json()["moves"]) == 1, "it has waited for its own node twice"
    if answer.status != 0:
        scene.command("drain", SOURCE).ok()
    scene.trial.wait_for_progress()
    scene.trial.finish()


def test_the_hung_file_system_of_another_job_costs_nothing(ferry, hosts):
    server = Server(ferry)
    server.mount(hosts)
    results = ferry.make_directory(ferry.root / "results")
    for name in "host0", "host1":
        other = ferry.start("-n", 1, *server.wrapper, "sh", "-c", 'echo >"$0/$1"; echo started; exec sleep 1000',
                            results, name, inside=hosts.network.inside(name))
        other.wait_for_output("started")
    results.rename(ferry.root / "old")
    results.symlink_to(server.directory)
    job = start(ferry, hosts, "echo ready > prepared.$FERRY_RANK")
    with server.hung_at("host0"), server.hung_at("host1"):
        job.drain("host0", "--to", "host1", "--stay-on")  # the other job is still there
    finish(ferry, job)


# What never waits for a disk. The links in /proc lead to files that can, but for a rank's own mounts.
IN_MEMORY = re.compile(r"/(dev|sys)/|/memfd:|/proc/(?!\w+/(root|cwd|fd)/)"
                       r"|(/proc/\d+/root)?(/proc$|/var/local/ferry-(written|guest))")
# Reading such a link or its own mode, and closing the notes of an exited rank, whose tmpfs is no longer mounted.
HARMLESS = re.compile(r' readlink\("/proc/| newfstatat\([^"]*"/proc/\d+/fd/\d+", .*AT_SYMLINK_NOFOLLOW'
                      r'| close\(\d+</>')
# These wait for a rank that waits for a file system while it holds the lock on its address space.
RANKS_MEMORY = r"(?:process_vm_|/proc/\d+/(?:mem|maps|smaps|pagemap|cmdline|environ))"
UNFINISHED = " <unfinished ...>"


def whole_calls(trace):
    """strace cuts a call in two when another thread's comes between. One that never returned keeps its first half."""
    lines, unfinished = [], {}
    for line in trace.splitlines():
        thread = line.partition("<")[0]
        if thread in unfinished and (resumed := re.search(r"<\.\.\. \w+ resumed>(.*)", line)):
            lines[unfinished.pop(thread)] += resumed[1]
            continue
        if line.endswith(UNFINISHED):
            unfinished[thread] = len(lines)
        lines.append(line.removesuffix(UNFINISHED))
    return "\n".join(lines)


def files_touched(trace, threads):
    """The calls of those threads that name a file which may be on a disk."""
    for line in re.findall(rf"^(?:{'|'.join(threads)})<.*", whole_calls(trace), re.M):
        paths = re.findall(r'(?:"|\d<)(/[^>"]*)', line) + re.findall(r'AT_FDCWD<([^>]*)>, "[^/"]', line)
        if not HARMLESS.search(line) and not all(map(IN_MEMORY.match, paths)):
            yield line


@pytest.mark.parametrize("end, is_touched", [("7<ferry> <... newfstatat resumed>{}, AT_SYMLINK_NOFOLLOW) = 0", False),
                                             ("7<ferry> <... newfstatat resumed>{}, 0) = 0", True),
                                             ("8<ferry> <... newfstatat resumed>{}, AT_SYMLINK_NOFOLLOW) = 0", True)])
def test_a_call_that_is_cut_in_two_is_judged_whole(end, is_touched):
    trace = f'7<ferry> newfstatat(AT_FDCWD</home>, "/proc/9/fd/3", {UNFINISHED}\n8<ferry> getpid() = 7\n{end}'
    assert bool(list(files_touched(trace, ["7"]))) == is_touched


def drain_and_check_traces(ferry, nodes, wrapper, method):
    trial = Trial(ferry, "-n 2 --spares 1 --health-command true --health-period 0.1", start=nodes.start,
                  settings=["--state", "24M", "--rewrite", 0.002], wrapper=wrapper)
    tracers = {}
    for name, agent in nodes.agents.items():
        tracers[name] = subprocess.Popen(
            ["strace", "-f", "-qq", "--detach-on=execve", "--decode-fds=path", "--decode-pids=comm", "-s0",
             "--trace=%file,%desc,process_vm_readv,process_vm_writev",
             "-o", ferry.root / f"{name}.trace", "-p", str(agent.pid)])
        wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{agent.pid}/status").read_text(), "strace")
    try:
        nodes.command("drain", SOURCE, "--method", method).ok()
        trial.wait_for_progress()
        (ferry.directory / "stop").touch()
        trial.job.wait().ok()
    finally:
        for tracer in tracers.values():
            tracer.kill()  # it writes each line at once; asked to detach within a vfork, it waits for ever
            tracer.wait()
    traces = {name: (ferry.root / f"{name}.trace").read_text() for name in nodes.names}
    assert "<tracer>" in traces[SOURCE]
    for name, trace in traces.items():
        threads = [str(nodes.agents[name].pid)] + ([r"\d+(?=<tracer>)"] if name == SOURCE else [])
        touched = "\n".join(files_touched(trace, threads))
        assert not touched, f"at {name}:\n{touched}"
        reads = re.findall(rf"^{threads[0]}<.*{RANKS_MEMORY}.*", whole_calls(trace), re.M)
        assert not [line for line in reads if f" process_vm_readv({threads[0]}<" not in line], name  # not its own


@pytest.mark.parametrize("method", ["pre-copy", "replay"])
@pytest.mark.few_processes
def test_the_event_loop_and_a_ranks_tracer_touch_no_file_on_a_disk(ferry, cluster, method):
    wrapper = ["sh", "-c", 'echo >closed.$$; exec 7<. 8>>log.$$; flock -s 8; exec "$@"', "sh"]
    drain_and_check_traces(ferry, cluster(3), wrapper, method)


@pytest.mark.few_processes
def test_the_event_loop_touches_no_file_when_it_is_asked_who_writes_one(ferry, cluster):
    nodes, server = cluster(3), Server(ferry)
    server.mount(nodes)
    wrapper = [*server.wrapper, "sh", "-c", 'flock 8; exec 9>gone.$$; rm gone.$$; exec "$@"', "sh"]
    drain_and_check_traces(ferry, nodes, wrapper, "pre-copy")


@pytest.mark.few_processes
def test_the_tracer_touches_no_file_that_it_finds_a_thread_writing(ferry, cluster):
    writer = "open(F, '>', qq(busy.$ENV{FERRY_RANK})); $x = 'x' x 4e6; until (-e 'stop') { sysseek(F, 0, 0); syswrite(F, $x) }"
    drain_and_check_traces(ferry, cluster(3), ["sh", "-c", 'perl -e "$0" & "$@"; wait', writer], "pre-copy")
