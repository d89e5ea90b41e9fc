"""A rank that uses a writable FUSE mount moves only with `--accept fuse`."""

import os

import pytest

from harness.scripted_ranks import ScriptedRanks

pytestmark = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")

NOTICE = "the job works on the FUSE mount"


def start(ferry, served, *options, **settings):
    served.hosts.run_options = []
    (served.server / "input").write_text("input")
    return ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                         lambda *words: served.hosts.start("-n", 1, "--spares", 1, *options, *words, **settings))


@pytest.mark.parametrize("use", [
    "os.chdir('{}')",
    "open('{}/input').close()",
    "open('{}/output', 'w').close()",
    "import ctypes; ctypes.CDLL(None).syscall(2, b'{}/input', 0)",
], ids=["works-there", "has-read", "has-written", "raw-open"])
def test_a_mount_is_an_obstacle_from_its_first_use(ferry, served, use):
    ranks = start(ferry, served)
    ranks.job.move([0], "host1")
    ranks.must(0, use.format(served.directory))
    refused = ranks.job.ferry("drain", "host1")
    assert refused.status == 1 and f"FUSE mount {served.directory} " in refused.stderr
    ranks.job.wait_for(lambda: "--accept fuse" in ranks.job.stderr, "the launcher's warning")
    ranks.job.ferry("drain", "host1", "--accept", "fuse").ok()
    ranks.finish()


def test_a_read_only_mount_is_no_obstacle(ferry, served):
    for name in served.hosts.names:
        served.hosts.network.hosts[name].shell(f"mount -i -o remount,bind,ro {served.directory}")
    ranks = start(ferry, served, cwd=served.directory)
    ranks.must(0, "file = open('input')")
    ranks.job.drain("host0")
    ranks.finish()


def start_stand_ins(ferry, served, *words):
    return ferry.start("-n", 1, "--local", 2, "--spares", 1, *words,
                       inside=served.hosts.network.inside("host0"), cwd=served.directory)


@pytest.mark.parametrize("accepted", [False, True])
def test_the_launcher_warns_of_a_working_directory_on_fuse(ferry, served, accepted):
    run = start_stand_ins(ferry, served, *["--accept", "fuse"] * accepted, "true").wait().ok()
    assert (f"{NOTICE} {served.directory} " in run.stderr) != accepted


def test_stand_in_nodes_share_a_mounts_caches_but_not_its_open_files(ferry, served):
    (served.server / "input").write_text("input")
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *words: start_stand_ins(ferry, served, *words))
    ranks.must(0, "open('input').close()")
    ranks.job.move([0], "local1")
    ranks.must(0, "file = open('input')")
    assert "--accept fuse" in ranks.job.ferry("move", 0, "--to", "local0").stderr
    ranks.must(0, "file.close()")
    ranks.finish()
