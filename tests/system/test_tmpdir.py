"""A TMPDIR that the job has set is a directory like any other. Without one, each rank gets its own."""

import signal

import pytest

from harness import SOURCE, program, wait_until
from harness.other_mpis import PACKAGES, OtherMpi
from harness.own_disks import names_seen_by
from harness.processes import keepers_in, send_signal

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


def test_no_rank_can_use_the_path_of_anothers_tmpdir(ferry):
    script = ('echo $TMPDIR >path.$FERRY_RANK; other=path.$((1 - FERRY_RANK)); '
              'until [ -s $other ]; do sleep 0.1; done; ! mkdir -p $(cat $other)')
    ferry.run("--local", 1, "-n", 2, *NO_TMPDIR, "sh", "-c", script).ok()


@pytest.mark.parametrize("mode", [[], ["--native"]])
def test_what_a_rank_leaves_in_its_own_tmpdir_is_kept_and_replaces_nothing(ferry, mode):
    (ferry.temporary / "taken").write_text("older\n")
    script = "mkdir $TMPDIR/out; echo result >$TMPDIR/out/file; echo newer >$TMPDIR/taken"
    ferry.run("--local", 1, "-n", 1, *mode, *NO_TMPDIR, "sh", "-c", script).ok()
    ferry.wait_all_gone()
    assert (ferry.temporary / "out/file").read_text() == "result\n"
    assert (ferry.temporary / "taken").read_text() == "older\n"
    assert [path.read_text() for path in ferry.temporary.glob("ferry-left-*/taken")] == ["newer\n"]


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
    send_signal(keepers_in(ferry.temporary), signal.SIGKILL)
    assert job.wait().status != 0
    wait_until(lambda: [path.name for path in ferry.temporary.iterdir()] == ["out"], "the file to be kept")
