"""The agents' logs: they explain a drain, and they are private and never in the way."""

import ctypes
import os
import re
import signal
import stat
import subprocess

import pytest

from harness import Trial, wait_until
from harness.sshd import SshHosts

LINE = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z \S+\[\d+\] (debug|info|warning|error): .+")

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def await_line(path, pattern):
    def find():
        return path.exists() and re.search(pattern, path.read_text())

    wait_until(find, f"'{pattern}' in {path.name}")
    return find()


def test_the_log_shows_that_a_bandwidth_cap_made_a_drain_slow(ferry):
    trial = Trial(ferry, "-n 1 --local 2 --spares 1")
    [move] = trial.job.ferry("drain", "local0", "--bandwidth", "4MB/s", "--json").ok().json()["moves"]
    source, destination = (ferry.home / f"logs/local{index}.log" for index in range(2))
    await_line(source, "event drained")
    text = source.read_text()
    assert all(map(LINE.fullmatch, text.splitlines()))
    assert "capped at 4 MB/s" in text
    assert re.findall(r"rank 0 to local1: .*?([\w-]+) begins", text) == [
        "prepare", "pre-copy", "flush", "freeze", "copy", "commit", "resume"]
    copies = re.findall(r"copy took (\S+) s and sent (\S+) MB at (\S+) MB/s", text)
    assert sum(float(sent) for _, sent, _ in copies) == pytest.approx(move["bytes"] / 1e6, abs=0.2)
    assert sum(float(took) for took, _, _ in copies) > 0.8 * move["bytes"] / 4e6
    assert f"frozen for {move['freeze_seconds']:.3f} s" in text
    await_line(destination, f"rank 0 from local0: runs here as pid {trial.job.rank(0)['pid']}")
    trial.finish()


def test_the_log_shows_that_a_silent_destination_cost_a_drain_an_attempt(ferry):
    trial = Trial(ferry, "-n 1 --local 4 --spares 3")
    holds = trial.holds
    holds.arm("source.flush")
    drain = ferry.spawn(ferry.program, "drain", "local0")
    silent = holds.wait("source.flush")["destination"]
    pid = trial.job.node(silent)["pid"]
    os.kill(pid, signal.SIGSTOP)
    holds.release("source.flush")
    drain.wait().ok()
    os.kill(pid, signal.SIGCONT)
    chosen = trial.job.rank(0)["node"]
    await_line(ferry.home / "logs/local0.log",
               rf"(?s)warning: rank 0 to {silent}: fails after \S+ s in its \w+ phase: the destination "
               rf"was silent.*rank 0 to {silent}: aborted after.*rank 0 to {chosen}: committed after")
    trial.finish()


def test_the_log_shows_why_a_drain_that_nobody_waited_for_failed(ferry):
    trial = Trial(ferry, "-n 1 --local 2 --spares 1 --log-dir here")
    trial.job.ferry("drain", "local0", "--bandwidth", "100kB/s", "--timeout", 1, "--no-wait").ok()
    await_line(ferry.directory / "here/local0.log",
               r"(?s)capped at 0.1 MB/s.*warning: rank 0 to local1: fails after \S+ s in its \S+ "
               r"phase: timed out after 1 s.*warning: event drain_failed: timed out")
    assert not (ferry.home / "logs").exists()
    trial.finish()


def test_ferry_log_sets_the_level(ferry):
    def levels(level):
        ferry.run("--local", 1, "--log-dir", level, "false", env={"FERRY_LOG": level})
        return {LINE.fullmatch(line)[1] for path in ferry.directory.glob(f"{level}/local0.log")
                for line in path.read_text().splitlines()}

    assert (levels("off"), levels("error")) == (set(), {"error"})
    assert levels("info") >= {"info", "error"}
    refused = ferry.run("--local", 1, "true", env={"FERRY_LOG": "loud"})
    assert refused.status == 2 and "FERRY_LOG takes" in refused.stderr


def test_jobs_add_to_the_same_private_files_and_cannot_forge_a_line(ferry):
    for name in ("first", "second\nforged"):
        ferry.run("--local", 2, "--job", name, "true", "secret", env={"TOKEN": "secret"}, umask=0).ok()
    logs = {path.name: path for path in (ferry.home / "logs").iterdir()}
    assert sorted(logs) == ["launcher.log", "local0.log", "local1.log"]
    for path in logs.values():
        text = path.read_text()
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert "job first" in text and "job second?forged" in text and "secret" not in text
    assert stat.S_IMODE((ferry.home / "logs").stat().st_mode) == 0o700


@needs_root
def test_another_user_can_neither_plant_a_file_nor_redirect_the_directory(ferry):
    shared, own = ferry.root / "shared", ferry.make_directory(ferry.root / "own")
    shared.mkdir()
    shared.chmod(0o777)
    planted, link = shared / "local0.log", shared / "link"
    planted.touch()
    planted.chmod(0o666)
    link.symlink_to(own)
    for path in (planted, link):
        os.lchown(path, 65533, 65533)
    ferry.run("--local", 1, "--log-dir", shared, "true").ok()
    assert planted.read_text() == "" and "agent exits" in (shared / "local0.2.log").read_text()
    assert "belongs to another user" in ferry.run("--local", 1, "--log-dir", f"{link}/", "true").ok().stderr
    assert not list(own.iterdir())


@needs_root
@pytest.mark.privileged
def test_agents_that_ssh_starts_get_the_directory_and_the_level(ferry):
    hosts = ferry.own(SshHosts(ferry, 2))
    hosts.start("--host", "host[0-1]", "--log-dir", "it's here", "false", env={"FERRY_LOG": "error"}).wait()
    for name in hosts.names:
        path = ferry.directory / f"it's here/{name}.log"
        await_line(path, "error: job: ends with status 1")
        assert "info" not in path.read_text()
    hosts.stop_servers()


@pytest.fixture
def own_mounts():
    """Or the nodes of other tests would get a copy of this one's mounts."""
    libc, new_mounts, directory = ctypes.CDLL(None), 0x20000, os.getcwd()
    with open("/proc/thread-self/ns/mnt") as before:
        assert libc.unshare(new_mounts) == 0
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        yield
        assert libc.unshare(new_mounts) == 0  # setns fails if a new thread shares this one's directory
        assert libc.setns(before.fileno(), new_mounts) == 0
    os.chdir(directory)


@needs_root
@pytest.mark.privileged
@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_drain_goes_on_while_the_file_system_of_the_logs_hangs(own_mounts, ferry):
    server, mount = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    bindfs = ferry.spawn("bindfs", "-f", server, mount)
    try:
        wait_until(mount.is_mount, "the mount")
        trial = Trial(ferry, f"-n 2 --local 2 --spares 1 --log-dir {mount}")
        await_line(server / "local1.log", "starting as node local1")
        os.kill(bindfs.pid, signal.SIGSTOP)
        trial.job.drain("local0")
        assert "committed" not in (server / "local0.log").read_text()
        os.kill(bindfs.pid, signal.SIGCONT)
        await_line(server / "local0.log", "rank 1 to local1: committed")
        trial.finish()
    finally:
        os.kill(bindfs.pid, signal.SIGCONT)
        bindfs.process.terminate()
        bindfs.wait()
