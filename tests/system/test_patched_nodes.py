"""A rank keeps its programs and libraries on a node that has other versions of them, or none."""

import os
import re
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, Ferry, Job, program
from harness.hold_points import HoldPoints
from harness.other_c_library import unpack_other_c_library

LOADER = program("moves/late_loader")
MakeCluster = Callable[..., Cluster]


@pytest.fixture
def hosts(ferry: Ferry, cluster: MakeCluster) -> Cluster:
    """Of three nodes, host1 has been patched."""
    made = cluster(3)
    made.network.hosts["host1"].shell(unpack_other_c_library(ferry.make_directory(ferry.root / "libc6")))
    made.restart("host1")
    return made


def finish(ferry: Ferry, job: Job) -> str:
    (ferry.directory / "stop").touch()
    return job.wait().ok().stdout


def lines_of(who: str, output: str) -> list[str]:
    return sorted(re.findall(rf"^{who} \S*\.so.*", output, re.M))


def copies_of(name: str, pid: int) -> set[str]:
    """Their inode numbers."""
    return set(re.findall(rf"(\d+) +/memfd:\S*/{name}", Path(f"/proc/{pid}/maps").read_text()))


@pytest.mark.parametrize("method", ["stop-and-copy", "pre-copy", "replay"])
def test_a_rank_loads_its_own_c_library_and_a_new_program_the_nodes(ferry: Ferry, hosts: Cluster, method: str) -> None:
    job = hosts.start("-n", 1, "--spares", 2, LOADER, "stop").wait_running()
    job.drain("host0", "--to", "host1", "--method", method)
    assert re.search(r"other software.*libc\.so\.6", job.ferry("history").ok().stdout)
    moved = finish(ferry, job)
    (ferry.home / "drained-nodes").unlink()  # so that the next job begins on host0 again
    undisturbed = hosts.start("-n", 1, "--spares", 2, LOADER, "stop").wait().ok().stdout
    on_patched_node = ferry.execute(LOADER, inside=hosts.network.inside("host1")).ok().stdout
    for name in "EUC-JP.so", "libJIS.so", "libnss_compat.so.2", "libmvec.so.1", "libresolv.so.2", "libgcc_s.so.1":
        assert f"rank {name} " in moved
    for who in "rank", "forked":
        assert lines_of(who, moved) == lines_of(who, undisturbed)
    assert set(lines_of("executed", on_patched_node)) <= set(lines_of("executed", moved))
    assert lines_of("executed", moved) != lines_of("executed", undisturbed)


@pytest.mark.parametrize("last_is_patched", [False, True])
def test_a_rank_moves_on_with_what_it_has_loaded_on_a_patched_node(ferry: Ferry, hosts: Cluster,
                                                                   last_is_patched: bool) -> None:
    if last_is_patched:
        hosts.network.hosts["host2"].shell(unpack_other_c_library(ferry.make_directory(ferry.root / "again")))
    command = ["-n", 1, "--spares", 2, "sh", "-c", f"{LOADER} stop | cat"]
    job = hosts.start(*command).wait_running()
    job.move([0], "host1")
    (ferry.directory / "load").touch()
    job.wait_for_output("rank has loaded 1")
    for node in "host2", "host1", "host2":
        job.move([0], node)
    assert bool(copies_of("libc.so.6", job.rank(0)["pid"])) == last_is_patched
    moved = finish(ferry, job)
    assert "rank KOI8-R.so" in moved
    assert lines_of("rank", moved) == lines_of("rank", hosts.start(*command).wait().ok().stdout)


def test_a_drain_prefers_an_equal_node(ferry: Ferry, hosts: Cluster) -> None:
    job = hosts.start("-n", 1, "--spares", 2, LOADER, "stop").wait_running()
    assert [move["to"] for move in job.drain("host0")["moves"]] == ["host2"]
    finish(ferry, job)


def install_on_first_node(ferry: Ferry, hosts: Cluster) -> Path:
    """What is put into the returned directory is in host0's /usr/local alone."""
    directory = ferry.root / "usr-local"
    directory.mkdir(mode=0o755)
    hosts.network.hosts["host0"].shell(f"mount --bind -o ro {directory} /usr/local")
    return directory


def test_a_program_is_sent_once_for_all_ranks_and_before_the_freeze(ferry: Ferry, cluster: MakeCluster) -> None:
    size = 32 * 2**20
    holds = HoldPoints(ferry)
    hosts = cluster(2, agent_env=holds.environment)
    with open(shutil.copy(LOADER, install_on_first_node(ferry, hosts)), "ab") as model:
        model.write(os.urandom(size))
    job = hosts.start("-n", 3, "--spares", 1, "sh", "-c", "exec /usr/local/late_loader stop").wait_running()
    holds.arm("source.flush")
    job.ferry("drain", "host0", "--method", "stop-and-copy", "--no-wait").ok()
    holds.wait("source.flush")
    assert size < hosts.network.bytes_received("host1") < 2 * size
    holds.release("source.flush")
    job.wait_for(lambda: job.node("host0")["state"] == "drained", "the drain to end")
    assert len(set.union(*(copies_of("late_loader", rank["pid"]) for rank in job.status()["ranks"]))) == 1
    job.ferry("stop").ok()


def test_an_installed_file_that_is_open_keeps_its_bytes_offset_and_inode(ferry: Ferry, cluster: MakeCluster) -> None:
    hosts = cluster(3)
    (install_on_first_node(ferry, hosts) / "classes").write_text("first second")
    script = """if True:
        import os, time
        from mpi4py import MPI
        file = os.open('/usr/local/classes', os.O_RDONLY)
        before = os.fstat(file).st_ino
        print(os.read(file, 6), flush=True)
        while not os.path.exists('stop'): time.sleep(0.01)
        print(os.read(file, 99), os.fstat(file).st_ino == before)"""
    job = hosts.start("-n", 1, "--spares", 2, "/usr/bin/python3", "-c", script).wait_running()
    job.wait_for_output("first")
    for node in "host1", "host2", "host0", "host1":
        job.move([0], node)
    assert "b'second' True" in finish(ferry, job)


def test_another_path_to_a_loaded_library_loads_no_second_version(ferry: Ferry, hosts: Cluster) -> None:
    """Each turn spells the path anew, since the loader remembers the spellings that it has seen."""
    for name, version in ("host0", 1), ("host1", 2):
        hosts.network.make_private(name, "/usr/local")
        hosts.network.hosts[name].shell(
            f"cd /usr/local; echo 'int version = {version};' | cc -shared -xc - -o own.so.{version}\n"
            f"ln -s own.so.{version} own.so; mount -o remount,ro /usr/local")
    script = """if True:
        import ctypes, os, time
        from mpi4py import MPI
        paths = '/usr/lib/x86_64-linux-gnu/libc.so.6', '/usr/local/own.so'
        first = [ctypes.CDLL(path)._handle for path in paths]
        print('loaded', flush=True)
        for turn in 1, 2, 3:
            while not os.path.exists(f'turn{turn}'): time.sleep(0.01)
            print('same:', [ctypes.CDLL('/.' * turn + path)._handle for path in paths] == first, flush=True)"""
    job = hosts.start("-n", 1, "--spares", 2, "/usr/bin/python3", "-c", script)
    job.wait_for_output("loaded")
    for turn, way in enumerate([["host1"], ["host0"], ["host2", "host1"]], 1):
        for node in way:
            job.move([0], node)
        (ferry.directory / f"turn{turn}").touch()
        job.wait_for_output("same:", turn)
    assert job.wait().ok().stdout.count("same: True") == 3
