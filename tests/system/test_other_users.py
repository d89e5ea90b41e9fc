"""Another user of the same machines learns nothing from a job and slips nothing into it."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import FERRY, HoldPoints, program, wait_until
from harness.own_disks import seen_by
from harness.processes import family_of

ENDS = program("launch/ends")
AS_INTRUDER = ["setpriv", "--reuid=65533", "--regid=65533", "--clear-groups"]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")


def intrude(script, inside=()):
    return subprocess.run([*inside, *AS_INTRUDER, "sh", "-c", script], cwd="/", text=True,
                          capture_output=True)


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_nothing_of_a_job_is_open_to_others_whatever_the_umask(ferry):
    for directory in (ferry.root, ferry.home, ferry.temporary):
        directory.chmod(0o1777)
    job = ferry.start("-n", 4, "--local", 3, "--spares", 1, "sh", "-c",
                      f"touch $FERRY_SCRATCH/mine; exec {ENDS} never", umask=0).wait_running()
    job.drain("local0")
    source = job.node("local0")["pid"]
    job.wait_for(lambda: family_of(source) == [source], "the old keepers to end")
    assert all(os.path.exists(f"/proc/{job.rank(rank)['pid']}/root/var/local/ferry-tmp/{rank}/mine") for rank in range(4))
    found = intrude(f"find {ferry.home} {ferry.temporary} -mindepth 1 "
                    r"\( -readable -o -writable -o -executable \)")
    assert found.stdout == ""
    assert "no job" in intrude(f"FERRY_HOME={ferry.home} {FERRY} status").stderr
    for pid in ferry.processes():
        for probe in ("cat {}/environ", "cat {}/mem", "ls {}/root/", "ls {}/fd", "ls {}/map_files"):
            assert "Permission denied" in intrude(probe.format(f"/proc/{pid}")).stderr
        shared = [line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if " rw-s " in line]
        assert [line for line in shared if "/memfd:" not in line] == []
    finish(ferry, job)


def test_a_contact_file_that_another_user_plants_is_ignored(ferry):
    job = ferry.start("--local", 1, ENDS, "never").wait_running()
    [contact] = ferry.home.glob("jobs/*.json")
    os.chown(contact, 65533, 65533)
    contact.chmod(0o644)
    assert "no job" in ferry.command("status").stderr
    finish(ferry, job)


class Apart:
    """A rank on host0 that holds a file in a directory of its own, under one that is like /tmp."""

    def __init__(self, ferry, cluster, path="mine/file"):
        self.holds = HoldPoints(ferry)
        self.nodes = cluster(2, agent_env=self.holds.environment)
        self.public = ferry.directory / "public"
        self.public.mkdir()
        for directory in (ferry.root, ferry.directory):
            directory.chmod(0o755)
        for name in self.nodes.names:
            self.nodes.network.make_private(name, self.public)
        self.file = self.public / path
        script = (f"mkdir -p -m 700 {self.file.parent}; echo data > {self.file}; "
                  f"exec 7< {self.file} {ENDS} never")
        self.job = self.nodes.start("-n", 1, "--spares", 1, "sh", "-c", script, umask=0o022)
        self.job.wait_running()

    def intrude(self, script):
        return intrude(script, self.nodes.network.inside("host1"))

    def check_own_file(self):
        """The name leads the rank to the file that it has open, which is its user's."""
        named = seen_by(self.job, 0, self.file)
        assert named.samefile(f"/proc/{self.job.rank(0)['pid']}/fd/7") and named.read_text() == "data\n"
        assert 65533 not in (named.lstat().st_uid, named.parent.stat().st_uid)

    def intrude_during_move(self, ferry, point, script):
        self.holds.arm(point)
        move = ferry.spawn(FERRY, "move", "--json", 0, "--to", "host1", inside=self.job.inside)
        self.holds.wait(point)
        self.intrude(script)
        self.holds.release(point)
        return move.wait().json()["moves"][0]


def test_a_file_that_travels_from_a_private_directory_stays_private(ferry, cluster):
    apart = Apart(ferry, cluster)
    apart.job.drain("host0")
    assert seen_by(apart.job, 0, apart.file).stat().st_mode & 0o777 == 0o644
    assert "No such file" in apart.intrude(f"cat {apart.file}").stderr
    assert apart.intrude(f"cat {apart.public}/.ferry-store-*/tree/*/*").stdout == ""
    finish(ferry, apart.job)


@pytest.mark.parametrize("bait", ["mkdir -m 777 {directory}", "mkdir {directory}; echo data > {file}"],
                         ids=["directory", "equal_file"])
def test_a_rank_is_not_moved_onto_what_another_user_has_laid_out(ferry, cluster, bait):
    apart = Apart(ferry, cluster)
    apart.intrude(bait.format(directory=apart.file.parent, file=apart.file)).check_returncode()
    apart.job.drain("host0")
    apart.check_own_file()
    finish(ferry, apart.job)


@pytest.mark.parametrize("point", ["source.copy", "source.commit"])
def test_a_directory_that_another_user_makes_during_the_move_gets_no_file(ferry, cluster, point):
    apart = Apart(ferry, cluster)
    move = apart.intrude_during_move(ferry, point, f"mkdir -m 777 {apart.file.parent}")
    assert apart.intrude(f"cat {apart.file} {apart.file.parent}/.ferry*").stdout == ""
    assert move["outcome"] == "committed"
    apart.check_own_file()
    finish(ferry, apart.job)


@pytest.mark.parametrize("bait", ["echo theirs > {}", "ln -s /dev/null {}"], ids=["file", "link"])
def test_a_name_that_another_user_takes_in_the_vote_is_not_the_ranks(ferry, cluster, bait):
    apart = Apart(ferry, cluster, "file")
    move = apart.intrude_during_move(ferry, "source.commit", bait.format(apart.file))
    assert move["outcome"] == "committed"
    apart.check_own_file()
    assert apart.intrude(f"stat -c %u {apart.file}").stdout == "65533\n"
    finish(ferry, apart.job)


def test_nobody_can_take_the_name_of_a_ranks_scratch_directory_on_the_next_host(ferry, cluster):
    nodes = cluster(2)
    job = nodes.start("-n", 1, "--spares", 1, "sh", "-c", f"echo $FERRY_SCRATCH; exec {ENDS} never")
    job.wait_for_output("ready")
    path = job.stdout.splitlines()[0]
    squatter = intrude(f"test -w {shlex.quote(os.path.dirname(path))} -o -e {shlex.quote(path)}",
                       nodes.network.inside("host1"))
    assert squatter.returncode == 1
    job.wait_running().drain("host0")
    finish(ferry, job)


def test_the_scratch_directories_on_disk_are_closed_to_others_whatever_the_umask(ferry):
    for directory in (ferry.root, ferry.temporary):
        directory.chmod(0o1777)
    job = ferry.start("--native", "-n", 4, "--local", 2, "sh", "-c", f"touch $FERRY_SCRATCH/mine; exec {ENDS} never", umask=0)
    wait_until(lambda: len([*ferry.temporary.glob("ferry-scratch-*/mine")]) == 4, "each rank's file")
    assert intrude(rf"find {ferry.temporary} -mindepth 1 \( -readable -o -writable -o -executable \)").stdout == ""
    finish(ferry, job)
