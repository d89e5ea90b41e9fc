"""A job keeps its own release of ferry when the installation is replaced."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, Ferry, Job, is_alive, program, wait_until

ENDS = program("launch/ends")
LATER_NAME = b"-WITH-wire-version-"


@pytest.fixture
def prefix(ferry: Ferry) -> Path:
    installed = ferry.root / "prefix"
    subprocess.run(["cmake", "--install", BUILD, "--prefix", installed], check=True, stdout=subprocess.DEVNULL)
    ferry.program = str(installed / "bin/ferry")
    return installed


def upgrade(prefix: Path) -> None:
    """To a release with another name, whose keeper is of no use to the old one."""
    for name in "bin/ferry", "lib/ferry/libferry.so", "lib/ferry/ferry-keeper":
        path = prefix / name
        old = path.read_bytes()
        new = b"#!/bin/false\n" if name.endswith("keeper") else old.replace(LATER_NAME.lower(), LATER_NAME)
        assert new != old
        draft = prefix / "draft"
        draft.write_bytes(new)
        draft.chmod(0o755)
        draft.rename(path)


def start(ferry: Ferry, *command: str | Path) -> Job:
    return ferry.start("--local", 3, "--spares", 1, "-n", 2, *command)


def test_the_new_command_operates_the_old_job(ferry: Ferry, prefix: Path) -> None:
    job = start(ferry, ENDS, "never").wait_running()
    upgrade(prefix)
    job.drain("local0")
    agent = job.node("local0")["pid"]
    job.kill_node("local0")
    wait_until(lambda: not is_alive(agent), "the agent to die")
    job.ferry("undrain", "local0").ok()
    job.drain("local1", "--to", "local0")
    assert [rank["node"] for rank in job.status()["ranks"]] == ["local2", "local0"]
    job.ferry("stop").ok()
    job.wait()
    ferry.wait_all_gone()


def test_a_program_that_a_rank_starts_later_gets_the_old_library(ferry: Ferry, prefix: Path) -> None:
    job = start(ferry, "sh", "-c", f"echo waiting; until [ -e go ]; do sleep 0.05; done; {ENDS} never; exit")
    job.wait_for_output("waiting", 2)
    upgrade(prefix)
    (ferry.directory / "go").touch()
    job.wait_running().drain("local0")
    mapped = Path(f"/proc/{job.rank(0)['pid']}/maps").read_text()
    assert f"{ferry.home}/releases/" in mapped and str(prefix) not in mapped
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_a_new_agent_becomes_one_of_the_jobs_release(ferry: Ferry, prefix: Path) -> None:
    start(ferry, "true").wait().ok()
    (kept,) = (ferry.home / "releases").iterdir()
    upgrade(prefix)
    key = ferry.home / "key"
    key.write_text("5a" * 32)
    ferry.give(key).chmod(0o600)
    agent = ferry.spawn(ferry.program, "agent", "--release", kept.name, "--listen", "127.0.0.1:0", "--one-job")
    agent.wait_for(lambda: agent.stdout, "the agent to listen")
    assert Path(f"/proc/{agent.pid}/exe").readlink() == kept / "bin/ferry"
    agent.process.terminate()


def test_a_copy_that_is_missing_or_open_to_others_is_not_run(ferry: Ferry, prefix: Path) -> None:
    job = start(ferry, ENDS, "never").wait_running()
    upgrade(prefix)
    assert "not the name of a release" in job.ferry("agent", "--release", "ferry-/../..").stderr
    (ferry.home / "releases").chmod(0o770)
    assert "is not this user's alone" in job.ferry("status").stderr
    shutil.rmtree(ferry.home / "releases")
    refused = job.ferry("status")
    assert refused.status == 1 and "from another of the job's hosts" in refused.stderr
    (ferry.directory / "stop").touch()
    job.wait().ok()
