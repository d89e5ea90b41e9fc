"""Messages between ranks that stay where they are: sizes, backlogs, crowding and broken links."""

import contextlib
import ctypes
import os
import random
import signal
import socket
import time
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, Trial, example, program

PIDFD_GETFD = 438
libc = ctypes.CDLL(None, use_errno=True)

over_both_links = pytest.mark.parametrize("nodes", [1, 2], ids=["rings", "tcp"])


def borrow_links(pid, kind=socket.SOCK_STREAM):
    """Copies of a process's sockets."""
    handle = os.pidfd_open(pid)
    numbers = [libc.syscall(PIDFD_GETFD, handle, int(name), 0)
               for name in os.listdir(f"/proc/{pid}/fd")]
    os.close(handle)
    assert max(numbers) >= 0, f"cannot borrow a rank's sockets: {os.strerror(ctypes.get_errno())}"
    links = []
    for number in filter(lambda number: number >= 0, numbers):
        try:
            links.append(socket.socket(fileno=number))
        except OSError:
            os.close(number)
    return [link for link in links if link.type == kind]


def reset(link):
    """Connecting to no address aborts a TCP connection, and discards what is under way."""
    if link.family == socket.AF_UNIX:
        with contextlib.suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)
    else:
        libc.connect(link.fileno(), bytes(16), 16)


def peak_megabytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024 / 1e6


@over_both_links
@pytest.mark.parametrize("name", ["sizes", "backlog", "staying", "threads", "children", "waiting", "strided"])
def test_program(ferry, name, nodes):
    assert ferry.run("-n", 2, "--local", nodes, program(f"channels/{name}")).ok().stdout == "ok\n"


@pytest.mark.parametrize("size", [1000, 64000])
def test_a_rank_takes_in_what_it_must_pass_over(ferry, size):
    assert ferry.run("-n", 3, "--local", 2, program("channels/held_back"), size).ok().stdout == "ok\n"


def test_every_size_to_oneself(ferry):
    assert ferry.run("-n", 1, "--local", 1, program("channels/sizes")).ok().stdout == "ok\n"


def test_links_reset_at_random_lose_nothing(ferry):
    trial = Trial(ferry, "-n 6 --local 3", timing=[],
                  settings=["--max-size", "300K", "--large", "3M", "--large-every", 5,
                            "--window", 4, "--wildcard", "--state", "10K", "--progress", 10])
    job = trial.job
    pids = [rank["pid"] for rank in job.status()["ranks"]]
    chance = random.Random(1)
    resets = 0
    while resets < 1000 or job.stdout.count("step ") < 10:
        assert job.is_running(), job.stderr
        for link in borrow_links(chance.choice(pids)):
            with link:
                if chance.random() < 0.5:
                    reset(link)
                    resets += 1
        time.sleep(chance.uniform(0, 0.01))
    trial.finish()


@pytest.mark.many_pipes
def test_256_ranks_share_two_cores(ferry):
    allowed = sorted(os.sched_getaffinity(0))
    cores = ",".join(map(str, random.sample(allowed, min(2, len(allowed)))))
    run = ferry.execute("taskset", "-c", cores, FERRY, "run", "-n", 256, "--local", 8,
                        example("traffic"), "--state", "10K", "--steps", 50, "--reduce-every", 1)
    assert "steps 50\n" in run.ok().stdout


def test_all_to_all_with_more_peers_than_descriptors(ferry):
    each_with_each = {"OMPI_MCA_coll_tuned_use_dynamic_rules": "1",
                      "OMPI_MCA_coll_tuned_alltoall_algorithm": "linear"}
    ferry.run("-n", 72, "--local", 4, "prlimit", "--nofile=64", example("traffic"), "--alltoall",
              "--state", "10K", "--steps", 5, "--neighbours", 26, "--record", "record",
              env=each_with_each).ok()
    ferry.execute(SOURCE / "examples/traffic/check_record.py", "record").ok()


def test_an_all_to_all_leaves_descriptors_to_the_program(ferry):
    run = ferry.run("-n", 72, "--local", 4, "prlimit", "--nofile=64", program("channels/crowd"))
    assert run.ok().stdout == "ok\n"


def test_the_kernel_does_not_probe_links(ferry):
    """A large job has millions, and their probes alone would take all its cores."""
    trial = Trial(ferry, "-n 4 --local 4")
    links = borrow_links(trial.job.rank(1)["pid"])
    probed = {link.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) for link in links}
    for link in links:
        link.close()
    assert probed == {0}
    trial.finish()


def test_calls_to_a_stopped_rank_leave_its_agent_its_descriptors(ferry):
    job = ferry.start("-n", 96, "--local", 6, program("channels/all_call_one"))
    job.wait_for_output("waiting", 96)
    callee = job.rank(95)
    agent = job.node(callee["node"])["pid"]
    for line in borrow_links(agent, socket.SOCK_SEQPACKET):
        with line:  # otherwise it would take hundreds of callers to fill it
            line.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)

    def descriptors():
        time.sleep(0.1)
        return len(os.listdir(f"/proc/{agent}/fd"))
    before = descriptors()
    os.kill(callee["pid"], signal.SIGSTOP)
    (ferry.directory / "go").touch()
    after = [descriptors() for _ in range(30)]
    os.kill(callee["pid"], signal.SIGCONT)
    assert job.wait().ok().stdout.count("ok\n") == 1
    assert min(after[-10:]) - before < 70


@contextlib.contextmanager
def stopped(trial, rank):
    pid = trial.job.rank(rank)["pid"]
    os.kill(pid, signal.SIGSTOP)
    yield
    os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def held_in_a_move(trial, rank):
    trial.holds.arm("source.copy")
    command = trial.begin("move", rank, "--to", "local0")
    trial.holds.wait("source.copy")
    yield
    trial.holds.release("source.copy")
    command.wait().ok()


@pytest.mark.parametrize("nodes, frozen", [(1, stopped), (2, stopped), (2, held_in_a_move)])
@pytest.mark.parametrize("rate, size", [("40K", "4K"), ("400K", "200")])
def test_sends_to_a_frozen_rank_take_bounded_memory(ferry, nodes, frozen, rate, size):
    trial = Trial(ferry, f"-n 2 --local {nodes}", timing=["--rate", rate],
                  settings=["--sinks", 1, "--min-size", size, "--max-size", size, "--state", "1K",
                            "--window", 8, "--progress", 5000])
    def peaks():
        return [peak_megabytes(trial.job.rank(number)["pid"]) for number in (0, 1)]
    before = peaks()
    with frozen(trial, 1):
        time.sleep(4)
    trial.wait_for_progress()
    assert max(peak - first for peak, first in zip(peaks(), before)) < 64
    trial.finish()
