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

from harness import FERRY, SOURCE, example, program

PIDFD_GETFD = 438
libc = ctypes.CDLL(None, use_errno=True)

over_both_links = pytest.mark.parametrize("nodes", [1, 2], ids=["rings", "tcp"])


def start_traffic(ferry, ranks, nodes, *settings):
    job = ferry.start("-n", ranks, "--local", nodes, example("traffic"), *settings,
                      "--record", "record", "--until", "stop")
    job.wait_for_output("step 1 ")
    return job.wait_running()


def finish_traffic(ferry, job):
    (ferry.folder / "stop").touch()
    job.wait().ok()
    ferry.execute(SOURCE / "examples/traffic/check_record.py", "record").ok()


def borrow_links(pid):
    """Copies of a rank's stream sockets."""
    handle = os.pidfd_open(pid)
    numbers = [libc.syscall(PIDFD_GETFD, handle, int(name), 0)
               for name in os.listdir(f"/proc/{pid}/fd")]
    os.close(handle)
    if max(numbers) < 0:
        pytest.skip(f"cannot borrow a rank's sockets: {os.strerror(ctypes.get_errno())}")
    links = []
    for number in filter(lambda number: number >= 0, numbers):
        try:
            links.append(socket.socket(fileno=number))
        except OSError:
            os.close(number)
    return [link for link in links if link.type == socket.SOCK_STREAM]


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
@pytest.mark.parametrize("name", ["sizes", "backlog", "threads", "children", "waiting"])
def test_program(ferry, name, nodes):
    assert ferry.run("-n", 2, "--local", nodes, program(f"channels/{name}")).ok().stdout == "ok\n"


def test_every_size_to_oneself(ferry):
    assert ferry.run("-n", 1, "--local", 1, program("channels/sizes")).ok().stdout == "ok\n"


def test_links_reset_at_random_lose_nothing(ferry):
    job = start_traffic(ferry, 6, 3, "--max-size", "300K", "--large", "3M", "--large-every", 5,
                        "--window", 4, "--wildcard", "--state", "10K", "--progress", 10)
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
    finish_traffic(ferry, job)


def test_256_ranks_share_two_cores(ferry):
    allowed = sorted(os.sched_getaffinity(0))
    cores = ",".join(map(str, random.sample(allowed, min(2, len(allowed)))))
    run = ferry.execute("taskset", "-c", cores, FERRY, "run", "-n", 256, "--local", 8,
                        example("traffic"), "--state", "10K", "--steps", 50, "--reduce-every", 1)
    assert "steps 50\n" in run.ok().stdout


def test_all_to_all_with_more_peers_than_descriptors(ferry):
    ferry.run("-n", 72, "--local", 4, "prlimit", "--nofile=64", example("traffic"), "--alltoall",
              "--state", "10K", "--steps", 5, "--neighbours", 26, "--record", "record").ok()
    ferry.execute(SOURCE / "examples/traffic/check_record.py", "record").ok()


@over_both_links
@pytest.mark.parametrize("rate, size", [("40K", "4K"), ("400K", "200")])
def test_sends_to_a_frozen_rank_take_bounded_memory(ferry, nodes, rate, size):
    job = start_traffic(ferry, 2, nodes, "--sinks", 1, "--rate", rate, "--min-size", size,
                        "--max-size", size, "--state", "1K", "--window", 8, "--progress", 5000)
    pids = [job.rank(number)["pid"] for number in (0, 1)]
    before = [peak_megabytes(pid) for pid in pids]
    os.kill(pids[1], signal.SIGSTOP)
    time.sleep(4)
    os.kill(pids[1], signal.SIGCONT)
    job.wait_for_output("step ", job.stdout.count("step ") + 2)
    growth = [peak_megabytes(pid) - megabytes for pid, megabytes in zip(pids, before)]
    assert max(growth) < 64
    finish_traffic(ferry, job)
