"""What a rank writes to a mapped file reaches that file, or the rank stays where it is."""

import os
import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness import program, wait_until

MAPPED_OUTPUT = program("moves/mapped_output")


@pytest.fixture
def served(ferry, cluster):
    """Each host has its own FUSE mount of one folder, and so its own cache, as under NFS."""
    if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("needs bindfs and /dev/fuse")
    hosts = cluster(2)
    server, folder = (ferry.make_folder(ferry.root / name) for name in ("server", "mounted"))
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"bindfs {server} {folder} >/dev/null")
    return SimpleNamespace(hosts=hosts, server=server, folder=folder)


def start(hosts, ranks, *command):
    job = hosts.start("-n", ranks, "--spares", 1, *command)
    job.wait_for_output("ready")
    return job.wait_running()


def reason_to_stay(job, node):
    moved = job.ferry("move", "--json", 0, "--to", node)
    assert moved.status == 1
    return moved.json()["moves"][0]["reason"]


def finish(ferry, job):
    (ferry.folder / "stop").touch()
    return job.wait().ok()


def check_count(path, result):
    assert int.from_bytes(path.read_bytes(), sys.byteorder) == int(result.stdout.split()[-1])


def rename_on_server(served, job, name):
    """Returns once host0 has missed the file. Its kernel then calls it deleted, for good."""
    def is_missed():
        served.hosts.network.hosts["host0"].shell(f"test ! -e {served.folder}/count || true")
        return "/count (deleted)" in Path(f"/proc/{job.rank(0)['pid']}/maps").read_text()
    (served.server / "count").rename(served.server / name)
    wait_until(is_missed, "host0 to miss the file")


def test_a_mapping_that_two_ranks_share_on_a_file_server_is_refused(ferry, served):
    job = start(served.hosts, 2, program("moves/shared_counter"), served.folder / "count", "named")
    assert f"shares memory ({served.folder}/count)" in reason_to_stay(job, "host1")
    finish(ferry, job)


@pytest.mark.parametrize("script", ['exec "$@"', 'exec "$@" 7<>"$2"'], ids=["closed", "open"])
def test_a_file_that_only_looks_deleted_is_still_written(ferry, served, script):
    job = start(served.hosts, 1, "sh", "-c", script, "sh", MAPPED_OUTPUT, served.folder / "count")
    rename_on_server(served, job, "away")
    (served.server / "away").rename(served.server / "count")
    job.move([0], "host1")
    check_count(served.server / "count", finish(ferry, job))


def test_a_file_that_another_machine_has_renamed_is_still_written(ferry, served):
    job = start(served.hosts, 1, MAPPED_OUTPUT, served.folder / "count")
    rename_on_server(served, job, "kept")
    assert "may have another name" in reason_to_stay(job, "host1")
    check_count(served.server / "kept", finish(ferry, job))


def test_a_file_that_has_only_its_second_name_left_is_still_written(ferry):
    job = ferry.start("--local", 2, "--spares", 1, MAPPED_OUTPUT, "first", "second")
    job.wait_for_output("ready")
    assert f"is now {ferry.folder}/second" in reason_to_stay(job.wait_running(), "local1")
    check_count(ferry.folder / "second", finish(ferry, job))
