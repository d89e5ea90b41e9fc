"""TMPDIR is a directory like any other. A job without one has its node's, or none."""

import signal

import pytest

from harness import SOURCE, program, wait_until
from harness.other_mpis import PACKAGES, OtherMpi
from harness.own_disks import names_seen_by
from harness.processes import keepers_in, send_signal
from harness.scripted_ranks import ScriptedRanks

ENDS = program("launch/ends")
NO_TMPDIR = "-x", "TMPDIR="


@pytest.fixture
def hosts(ferry, cluster):
    """Each has a disk of its own at the job's TMPDIR."""
    nodes = cluster(2)
    for name in nodes.names:
        nodes.network.make_private(name, ferry.temporary)
    return nodes


@pytest.mark.parametrize("mpi", [None, *PACKAGES])
def test_mpi_puts_nothing_into_the_jobs_tmpdir_and_the_ranks_files_there_travel(ferry, hosts, mpi):
    ends = OtherMpi(ferry, mpi).program("launch/ends") if mpi else ENDS
    job = hosts.start("-n", 2, "--spares", 1, "sh", "-c", f"echo >$TMPDIR/out.$FERRY_RANK; exec {ends} never",
                      env={"TMPDIR": str(ferry.temporary)})
    job.wait_running().drain("host0")
    assert names_seen_by(job, 0, ferry.temporary) == ["out.0", "out.1"]
    (ferry.directory / "stop").touch()
    job.wait().ok()


@pytest.mark.parametrize("mpi", [None, *PACKAGES])
@pytest.mark.parametrize("mode", [[], ["--native"], NO_TMPDIR], ids=["set", "native", "unset"])
def test_mpi_leaves_nothing_in_a_tmpdir(ferry, mpi, mode):
    (ferry.directory / "stop").touch()
    ends = OtherMpi(ferry, mpi).program("launch/ends") if mpi else ENDS
    ferry.run("--local", 1, "-n", 2, *mode, ends, "never").ok()
    ferry.check_nothing_left()


def test_pythons_manager_and_fork_server_move_with_the_jobs_tmpdir(ferry, hosts):
    for name in hosts.names:
        hosts.network.make_private(name, "/dev/shm")
    script = ferry.directory / "workers.py"
    script.write_text((SOURCE / "tests/programs/moves/workers.py").read_text())
    job = hosts.start("-n", 1, "--spares", 1, "/usr/bin/python3", script, "forkserver",
                      env={"TMPDIR": str(ferry.temporary)})
    job.wait_for_output("step 1\n")
    assert "pymp-" in hosts.network.hosts["host0"].shell(f"ls {ferry.temporary}")
    job.wait_running().drain("host0")
    job.wait_for_output("step ", job.stdout.count("step ") + 2)
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_a_rank_reaches_its_neighbours_manager_after_a_drain(ferry, hosts):
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *words: hosts.start("-n", 2, "--spares", 1, *words))
    imports = "from multiprocessing.managers import SyncManager; "
    address = ranks.run(0, imports + "manager = SyncManager(authkey=b'job'); manager.start(); result = manager.address")
    ranks.job.drain("host0")
    use = f"other = SyncManager('{address}', b'job'); other.connect(); kept = other.list([42]); result = kept[0]"
    assert ranks.run(1, imports + use) == "42"
    ranks.job.ferry("undrain", "host0").ok()
    assert "foreign socket" in ranks.job.ferry("drain", "host1").stderr
    assert ranks.run(1, "result = kept[0]; del kept") == "42"
    ranks.job.drain("host1")
    ranks.finish()


@pytest.mark.parametrize("mode", [[], ["--native"]])
def test_ferry_makes_no_tmpdir(ferry, mode):
    del ferry.environment["TMPDIR"]
    assert ferry.run("--local", 1, "-n", 1, *mode, "sh", "-c", "echo ${TMPDIR-none}").lines() == ["none"]


@pytest.mark.parametrize("mode", [[], ["--native"]])
def test_a_path_from_mktemp_leads_to_the_file_after_the_job(ferry, mode):
    script = "path=$(mktemp); echo result >$path; ln -s $path result"
    ferry.run("--local", 1, "-n", 1, *mode, *NO_TMPDIR, "sh", "-c", script).ok()
    assert (ferry.directory / "result").read_text() == "result\n"


@pytest.mark.parametrize("mpi", [None, *PACKAGES])
def test_a_job_with_no_tmpdir_anywhere_moves_between_stand_in_nodes(ferry, mpi):
    ends = OtherMpi(ferry, mpi).program("launch/ends") if mpi else ENDS
    del ferry.environment["TMPDIR"]
    job = ferry.start("--local", 2, "-n", 2, "--spares", 1, ends, "never")
    job.wait_running().drain("local0")
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_pythons_manager_and_fork_server_move_with_no_tmpdir_anywhere(ferry):
    script = ferry.directory / "workers.py"
    script.write_text((SOURCE / "tests/programs/moves/workers.py").read_text())
    del ferry.environment["TMPDIR"]
    job = ferry.start("--local", 2, "-n", 1, "--spares", 1, "/usr/bin/python3", script, "forkserver")
    job.wait_for_output("step 1\n")
    job.wait_running().drain("local0")
    job.wait_for_output("step ", job.stdout.count("step ") + 2)
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_a_rank_that_has_moved_leaves_its_temporary_files_only_where_it_ends(ferry):
    job = ferry.start("--local", 2, "-n", 1, "--spares", 1, *NO_TMPDIR, "sh", "-c",
                      f"echo >$TMPDIR/out; exec {ENDS} never")
    job.wait_running().drain("local0")
    (ferry.directory / "stop").touch()
    job.wait().ok()
    ferry.wait_all_gone()
    assert [path.name for path in ferry.temporary.iterdir()] == ["out"]


def test_what_a_rank_leaves_is_kept_although_its_keeper_was_killed(ferry, cluster):
    job = cluster(1).start("-n", 1, "sh", "-c", f"echo >$TMPDIR/out; exec {ENDS} never").wait_running()
    send_signal(keepers_in(ferry.root), signal.SIGKILL)
    assert job.wait().status != 0
    wait_until(lambda: [path.name for path in ferry.temporary.iterdir()] == ["out"], "the file to be kept")


def test_an_agent_that_restarts_removes_only_the_scratch_directories_that_nobody_uses(ferry, cluster):
    nodes = cluster(2)
    job = nodes.start("--native", "--node-timeout", 600, "-n", 2, "sh", "-c", "touch $FERRY_SCRATCH/$FERRY_RANK; exec sleep 600")

    def ranks_with_directories():
        return sorted(path.name for path in ferry.temporary.glob("ferry-scratch-*/*"))

    wait_until(lambda: ranks_with_directories() == ["0", "1"], "both ranks to start")
    nodes.pause("host1")  # or its keeper might yet clean up
    nodes.power_off("host1")
    assert ranks_with_directories() == ["0", "1"]
    nodes.command("run", "--job", "later", "--local", 1, "-n", 1, "true").ok()
    assert ranks_with_directories() == ["0"]
    send_signal(ferry.processes(), signal.SIGKILL)  # the job would wait for its lost node
    job.wait()
