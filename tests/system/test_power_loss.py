"""Files that travel between real disks, which fail or lose what only the page cache has."""

import ctypes
import os
import hashlib

import pytest

from faults.moments import VOTE
from harness import FERRY, HoldPoints, wait_until
from harness.processes import family_of
from harness.scripted_ranks import ScriptedRanks

WRITE = """
os.makedirs("run/out", exist_ok=True)
with open("run/out/draft", "wb") as file:
    file.write({!r} * 500000)
    file.flush()
    os.fsync(file.fileno())
os.rename("run/out/draft", "run/out/restart")
for directory in "run/out", "run", ".":
    os.fsync(descriptor := os.open(directory, os.O_RDONLY))
    os.close(descriptor)
"""
READ = "result = open('run/out/restart', 'rb').read() == {!r} * 500000"


def digest(text):
    return hashlib.md5(text * 500000).hexdigest()


def in_store(files: dict[str, str]) -> dict[str, str]:
    return {path.partition("/tree/")[2]: text for path, text in files.items() if "/tree/" in path}


class Site:
    """Rank 0 starts on host0. Each node has the working directory on its own disk."""

    def __init__(self, ferry, cluster, rank_count=1):
        self.ferry, self.holds = ferry, HoldPoints(ferry)
        self.nodes = cluster(rank_count + 1, disk_directory=ferry.directory, agent_env=self.holds.environment)
        self.ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                                   lambda *words: self.nodes.start("-n", rank_count, "--spares", 1, *words))
        self.job = self.ranks.job

    def shell(self, name, script):
        return self.nodes.network.hosts[name].shell(f"cd {self.ferry.directory}; {script}")

    def hold_drain(self, point):
        self.holds.arm(point)
        drain = self.ferry.spawn(FERRY, "drain", "host0", inside=self.nodes.network.inside("head"))
        self.holds.wait(point)
        return drain

    def after_blackout(self):
        """The digests of each node's files, by their paths."""
        for name in self.nodes.names:
            self.nodes.network.isolate(name)
            self.nodes.pause(name)
        self.job.process.kill()
        found = {}
        for name in self.nodes.names:
            self.nodes.power_off(name)
            lines = self.shell(name, "find . -type f -exec md5sum {} +").splitlines()
            found[name] = {line[36:]: line[:32] for line in lines}
        return found


@pytest.fixture
def site(ferry, cluster):
    return Site(ferry, cluster)


def test_the_harness_loses_what_was_not_synced(site):
    site.ranks.must(0, WRITE.format(b"one") + "open('unsynced', 'wb').write(b'x')")
    assert site.after_blackout()["host0"] == {"run/out/restart": digest(b"one")}


def test_after_a_drain_both_disks_have_all_that_the_rank_wrote(site):
    site.ranks.must(0, WRITE.format(b"one"))
    site.ranks.must(0, "log = open('log', 'wb', 0); log.write(b'log' * 500000)")
    site.ranks.must(0, "subprocess.run('mkdir -p by/child; cp log by/child/copy', shell=True, check=True)")
    site.ranks.must(0, "import mmap; file = open('mapped', 'w+b'); file.truncate(1500000)\n"
                       "pages = mmap.mmap(file.fileno(), 0); pages[:] = b'map' * 500000")
    site.job.drain("host0")
    found = site.after_blackout()
    expected = {"run/out/restart": digest(b"one"), "log": digest(b"log"), "by/child/copy": digest(b"log"),
                "mapped": digest(b"map")}
    assert in_store(found["host1"]) == expected
    (seal,) = (path for path in found["host0"] if path.startswith(".ferry-store-seal-"))
    del found["host0"][seal]
    assert sorted(found["host0"].values()) == sorted(expected.values())


def test_a_return_removes_the_old_copy_only_when_the_new_one_is_safe(site):
    site.ranks.must(0, WRITE.format(b"one"))
    site.job.move([0], "host1")
    site.ranks.must(0, WRITE.format(b"two"))
    site.job.move([0], "host0")
    assert in_store(site.after_blackout()["host0"])["run/out/restart"] == digest(b"two")
    for name in site.nodes.names:
        site.nodes.network.reconnect(name)
        site.nodes.start_agent(name)
    site.nodes.command("recover").ok()
    assert site.after_blackout() == {"host0": {"run/out/restart": digest(b"two")}, "host1": {}}


@pytest.mark.parametrize("point", ["source.copy", *VOTE])
def test_a_blackout_in_a_move_leaves_the_synced_file_whole_under_its_name(site, point):
    site.ranks.must(0, WRITE.format(b"one"))
    site.hold_drain(point)
    copies = [files.get("run/out/restart") for files in site.after_blackout().values()]
    assert set(copies) - {None} == {digest(b"one")}


@pytest.mark.parametrize("change", ["shutil.rmtree('run')", "shutil.rmtree('run/out')", "pass"])
def test_what_a_loss_of_power_within_the_commit_has_left_bars_no_later_move(ferry, cluster, change):
    holds = HoldPoints(ferry)
    nodes = cluster(3, disk_directory=ferry.directory, agent_env=holds.environment)
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *words: nodes.start("-n", 1, "--spares", 2, *words))
    ranks.must(0, WRITE.format(b"one"))
    holds.arm("destination.request")
    move = ferry.spawn(FERRY, "move", 0, "--to", "host1", inside=ranks.job.inside)
    holds.wait("destination.request")
    nodes.power_off("host1")
    holds.release("destination.request")
    move.wait()
    assert "run/out/" in nodes.network.hosts["host1"].shell(f"find {ferry.directory}")
    ranks.must(0, f"import shutil; {change}")
    modes = "result = [(path, os.stat(path).st_mode, names) for path, _, names in os.walk('.') if path != '.']"
    before = ranks.run(0, modes)
    nodes.network.reconnect("host1")
    nodes.start_agent("host1")
    wait_until(lambda: ranks.job.ferry("undrain", "host1").status == 0 and ranks.job.node("host1")["state"] == "spare",
               "host1 to be back")
    ranks.job.move([0], "host1")
    assert ranks.run(0, modes) == before
    ranks.finish()


@pytest.mark.parametrize("fault, point", [("die", "source.copy"), ("fail_writes", "source.copy"),
                                          ("die", "destination.commit")])
def test_a_disk_that_fails_at_the_destination_costs_only_the_move(site, fault, point):
    site.ranks.must(0, WRITE.format(b"one"))
    drain = site.hold_drain(point)
    if fault == "fail_writes":  # Only new blocks fail, and the first pass is on the disk already.
        site.shell("host0", "cp -p run/out/restart run/out/late")
    getattr(site.nodes.disks["host1"], fault)()
    site.holds.release(point)
    assert drain.wait().status == 1
    assert site.job.rank(0)["node"] == "host0"
    assert site.ranks.run(0, READ.format(b"one")) == "True"
    site.ranks.finish()


def test_a_disk_that_dies_at_the_source_after_the_copy_costs_nothing(site):
    site.ranks.must(0, WRITE.format(b"one"))
    drain = site.hold_drain("source.commit")
    site.nodes.disks["host0"].die()
    site.holds.release("source.commit")
    drain.wait().ok()
    assert site.ranks.run(0, READ.format(b"one")) == "True"
    site.ranks.finish()


def test_a_rank_stays_until_it_can_have_heard_of_a_failed_write(site):
    site.ranks.must(0, "fd = os.open('out', os.O_WRONLY | os.O_CREAT)")
    site.nodes.disks["host0"].fail_writes()
    assert site.ranks.run(0, "result = os.write(fd, bytes(4 << 20))") == str(4 << 20)
    site.shell("host0", "sync -f . || true")  # as the kernel does by itself within 30 s
    site.nodes.disks["host0"].mend_writes()
    for _ in range(2):
        drain = site.job.ferry("drain", "host0")
        assert drain.status == 1 and "/out has failed" in drain.stderr and "--accept write-errors" in drain.stderr
    assert site.ranks.run(0, "os.fsync(fd)") == "OSError"
    site.ranks.must(0, "os.close(fd); os.remove('out')")
    site.job.drain("host0")
    site.ranks.finish()


@pytest.mark.parametrize("cure", ["accept", "remove"])
def test_a_node_stays_on_for_the_files_of_an_exited_rank(ferry, cluster, cure):
    site = Site(ferry, cluster, rank_count=2)
    site.ranks.must(1, "open('result', 'wb').write(b'end' * 500000)")
    site.ranks.begin(1, "MPI.Finalize(); os._exit(0)")
    site.ranks.must(0, "MPI.Finalize()")
    site.job.wait_for(lambda: site.job.rank(1)["state"] == "exited", "rank 1 to exit")
    for _ in range(2):
        drain = site.job.ferry("drain", "host1")
        assert drain.status == 1 and f"only copy of {ferry.directory}/result" in drain.stderr
        assert "may lose power" not in drain.stdout
    if cure == "remove":
        site.shell("host1", "rm result")
    site.job.ferry("drain", "host1", *(["--accept", "exited-files"] if cure == "accept" else [])).ok()
    site.nodes.power_off("host1")
    assert cure == "remove" or site.shell("host1", "md5sum result").startswith(digest(b"end"))
    site.ranks.finish()


def test_a_node_stays_on_while_the_tmpdir_of_an_exited_rank_hangs(ferry, cluster):
    nodes = cluster(3, disk_directory=ferry.temporary)
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *words: nodes.start("-n", 2, "--spares", 1, *words))
    ranks.must(1, "open(os.environ['TMPDIR'] + '/result', 'w').write('end')")
    ranks.begin(1, "MPI.Finalize()")
    ranks.must(0, "MPI.Finalize()")
    ranks.must(1, "pass")
    nodes.disks["host1"].hang()
    ranks.begin(1, "os._exit(0)")
    ranks.job.wait_for(lambda: ranks.job.rank(1)["state"] == "exited", "rank 1 to exit")
    drain = ranks.job.ferry("drain", "host1")
    nodes.disks["host1"].thaw()
    assert drain.status == 1 and f"only copy of {ferry.temporary}/result" in drain.stderr
    wait_until(lambda: f"only copy of {ferry.temporary}/result" in ranks.job.ferry("drain", "host1").stderr,
               "a drain to find the file")
    nodes.network.hosts["host1"].shell(f"rm {ferry.temporary}/result")
    ranks.job.ferry("drain", "host1").ok()
    ranks.finish()


@pytest.mark.privileged
def test_a_node_stays_on_while_the_last_processes_of_an_exited_rank_do_not_end(ferry, cluster):
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *words: cluster(3).start("-n", 2, "--spares", 1, "--leftovers", "kill", *words))
    ranks.must(1, "child = subprocess.Popen(['sleep', '600'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)")
    parent = ranks.job.rank(1)["pid"]
    (child,) = set(family_of(parent)) - {parent}
    ranks.begin(1, "MPI.Finalize()")
    ranks.must(0, "MPI.Finalize()")
    ranks.must(1, "pass")
    ptrace_seize = 0x4206  # a traced process lasts until its tracer has waited for it
    assert ctypes.CDLL(None).ptrace(ptrace_seize, child, None, None) == 0
    ranks.begin(1, "os._exit(0)")
    ranks.job.wait_for(lambda: ranks.job.rank(1)["state"] == "exited", "rank 1 to exit")
    drain = ranks.job.ferry("drain", "host1")
    os.waitpid(child, 0)
    assert drain.status == 1 and "its last processes do not end" in drain.stderr
    wait_until(lambda: ranks.job.ferry("drain", "host1").status == 0, "a drain to succeed")
    ranks.finish()
