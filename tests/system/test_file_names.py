"""Whatever has become of a file's name, a rank goes on with the file that it had, or stays where it is."""

import os
import sys
import time
from pathlib import Path

import pytest

from harness import program, wait_until
from harness.processes import open_files_of

FILE_USER = program("moves/file_user")
HIDDEN_BY_NFS = ".nfs" + "0123456789ab" * 2
FUSE_CACHE_SECONDS = 1


def write_count(path, count=0):
    path.write_bytes(count.to_bytes(4, sys.byteorder))
    path.chmod(0o666)


def count_in(path):
    return int.from_bytes(path.read_bytes(), sys.byteorder)


def ready(job):
    job.wait_for_output("ready")
    return job.wait_running()


def start_locally(ferry, *actions):
    write_count(ferry.directory / "first")
    return ready(ferry.start("--local", 2, "--spares", 1, FILE_USER, *actions))


def start_served(served, actions):
    write_count(served.server / "count")
    words = [word for action in actions.split() for word in (action, served.directory / "count")]
    return ready(served.hosts.start("-n", 1, "--spares", 1, FILE_USER, *words))


def reason_to_stay(job, node):
    moved = job.ferry("move", "--json", 0, "--to", node)
    assert moved.status == 1
    return moved.json()["moves"][0]["reason"]


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    return job.wait().ok().stdout.split()


def check_written(ferry, job, path):
    steps = int(finish(ferry, job)[-1])
    assert count_in(path) == steps


def rename_on_server(served, job, name):
    """Returns once host0 has missed the file. Its kernel then calls it deleted, for good."""
    def is_missed():
        served.hosts.network.hosts["host0"].shell(f"test ! -e {served.directory}/count || true")
        pid = job.rank(0)["pid"]
        names = [Path(f"/proc/{pid}/maps").read_text(), *open_files_of(pid)]
        return any("/count (deleted)" in name for name in names)
    (served.server / "count").rename(served.server / name)
    wait_until(is_missed, "host0 to miss the file")


def test_a_mapping_that_two_ranks_share_on_a_file_server_is_refused(ferry, served):
    job = ready(served.hosts.start("--independent-ranks", "-n", 2, "--spares", 1, program("moves/shared_counter"),
                                   served.directory / "count", "named"))
    assert f"shares memory ({served.directory}/count)" in reason_to_stay(job, "host1")
    finish(ferry, job)


@pytest.mark.parametrize("actions", ["write", "map", "map hold"])
def test_a_file_that_only_looks_deleted(ferry, served, actions):
    job = start_served(served, actions)
    rename_on_server(served, job, "away")
    (served.server / "away").rename(served.server / "count")
    job.move([0], "host1")
    check_written(ferry, job, served.server / "count")


def test_a_mapped_file_that_another_machine_has_renamed(ferry, served):
    job = start_served(served, "map")
    rename_on_server(served, job, "kept")
    assert "may have another name" in reason_to_stay(job, "host1")
    check_written(ferry, job, served.server / "kept")


@pytest.mark.parametrize("action", ["write", "map"])
def test_a_file_that_another_machine_has_replaced(ferry, served, action):
    job = start_served(served, action)
    (served.server / "count").rename(served.server / "kept")
    write_count(served.server / "count")
    time.sleep(1.5 * FUSE_CACHE_SECONDS)
    for _ in range(2):
        assert f"{served.directory}/count" in reason_to_stay(job, "host1")
    check_written(ferry, job, served.server / "kept")


@pytest.mark.parametrize("actions, reason", [
    ("map first link first second unlink first", "{}/first, which has been removed and may have another name"),
    ("read first link first second unlink first write second", "{}/first (deleted) open, which now has another"),
    (f"write first link first second rename first {HIDDEN_BY_NFS}", "open, which now has another name"),
    (f"map first link first second rename first {HIDDEN_BY_NFS}", "may have another name")])
def test_a_written_file_that_has_only_its_second_name_left(ferry, actions, reason):
    job = start_locally(ferry, *actions.split())
    assert reason.format(ferry.directory) in reason_to_stay(job, "local1")
    check_written(ferry, job, ferry.directory / "second")


def test_a_read_file_that_has_only_its_second_name_left(ferry):
    job = start_locally(ferry, *"read first link first second unlink first".split())
    assert "now has another name" in reason_to_stay(job, "local1")
    write_count(ferry.directory / "second", 7)
    assert finish(ferry, job)[-2] == "7"


@pytest.mark.parametrize("action", ["write", "map"])
@pytest.mark.parametrize("name", [".nfs0ut", "odd (deleted)"])
def test_a_name_that_is_like_that_of_a_deleted_file(ferry, name, action):
    job = start_locally(ferry, "rename", "first", name, action, name)
    job.ferry("move", 0, "--to", "local1")
    check_written(ferry, job, ferry.directory / name)
