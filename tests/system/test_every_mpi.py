"""What must hold for Debian's Open MPI and for each of the others alike."""

import pytest

from harness import program
from harness.other_mpis import PACKAGES, OtherMpi


@pytest.fixture(params=["openmpi4", *PACKAGES])
def library(request):
    return request.param


@pytest.fixture
def build(ferry, library):
    return program if library == "openmpi4" else OtherMpi(ferry, library).program


def move_both_ranks_and_finish(ferry, job):
    job.move([0], "local1")
    job.move([1], "local0")
    (ferry.directory / "stop").touch()
    return job.wait().ok().stdout


@pytest.mark.parametrize("mode", [[], ["--native"]], ids=["ferry", "native"])
def test_a_rank_never_runs_on_after_it_aborts(ferry, build, mode):
    for how, statuses in ("world", [7]), ("self", [7]), ("error", range(1, 99)):
        run = ferry.run(*mode, "--local", 1, "-n", 2, build("lifetime/aborts"), how)
        assert (how, run.stdout) == (how, "") and run.status in statuses, run.stderr


@pytest.mark.parametrize("steps", ["questions tools objects", "objects", "tools close-tools"])
def test_calls_before_mpi_init_leave_a_job_that_runs_and_moves(ferry, build, steps):
    job = ferry.start("--local", 2, "-n", 2, build("lifetime/before_init"), *steps.split())
    assert move_both_ranks_and_finish(ferry, job.wait_running()) == "ok\n"


def test_a_wrapper_may_run_a_program_that_only_uses_the_tool_interface(ferry, build):
    (ferry.directory / "stop").touch()
    run = ferry.run("--local", 2, "-n", 2, "sh", "-c", '"$0" tools exit && exec "$0"',
                    build("lifetime/before_init"))
    assert run.ok().stdout == "ok\n"


# Under their own mpiexec too, MPICH and Intel MPI give one pointer to handles opened in one second.
@pytest.mark.parametrize("library", ["openmpi4", "openmpi5"])
def test_two_handles_of_one_file_have_a_shared_pointer_each_and_move(ferry, build):
    job = ferry.start("--local", 2, "-n", 2, build("lifetime/two_handles"))
    job.wait_for_output("ready")
    assert move_both_ranks_and_finish(ferry, job) == "ready\nok\n"
    assert sorted(path.name for path in ferry.directory.iterdir()) == ["records", "stop"]


# Under their own mpiexec too, MPICH and Intel MPI give one pointer to handles opened in one second.
@pytest.mark.parametrize("library", ["openmpi4", "openmpi5"])
def test_ranks_that_compete_for_a_shared_pointer_lose_no_record_in_a_move(ferry, build):
    job = ferry.start("--local", 2, "-n", 4, build("lifetime/shared_pointer"))
    job.wait_for_output("ready")
    assert move_both_ranks_and_finish(ferry, job) == "ready\nok\n"
    assert sorted(path.name for path in ferry.directory.iterdir()) == ["records", "stop"]


def test_waitany_and_testany_end_each_request_once_across_moves(ferry, build):
    job = ferry.start("--local", 2, "-n", 2, build("lifetime/wait_any"))
    job.wait_for_output("ready")
    assert move_both_ranks_and_finish(ferry, job) == "ready\nok\n"


def test_the_variables_for_wrappers_do_not_tell_mpi_the_placement(ferry, build):
    runs = [ferry.run(*mode, "--local", nodes, "-n", 6, build("launch/placement"),
                      env={"SLURM_JOB_ID": "1"}).ok()
            for mode, nodes in [(["--independent-ranks"], 2), ([], 6), ([], 2)]]
    assert runs[0].lines() == runs[1].lines()
    assert runs[2].lines() == [line.replace("one of 1", "one of 3") for line in runs[0].lines()]
    assert runs[0].stdout.count("one of 1 on its node") == 6 and runs[0].stderr == ""


def test_a_destructor_in_mpi_finalize_receives_and_sends_buffered_messages(ferry, build):
    run = ferry.run("--local", 2, "-n", 2, build("lifetime/bsend_before_finalize"))
    assert run.ok().stdout == "ok\n"


def test_a_flush_does_not_wait_for_the_lock_that_another_thread_asks_for(ferry, build):
    assert ferry.run("--local", 2, "-n", 3, build("channels/flush_beside_lock")).ok().stdout == "ok\n"


# The others give it to the next communicator under their own mpiexec too.
@pytest.mark.parametrize("library", ["openmpi4"])
def test_a_message_that_comes_after_its_communicators_end_is_dropped(ferry, build):
    assert ferry.run("--local", 2, "-n", 2, build("channels/late_message")).ok().stdout == "ok\n"


def test_a_failure_after_mpi_finalize_ends_the_others_only_if_the_librarys_launcher_would(ferry, build, library):
    job = ferry.start("--local", 3, "-n", 2, build("lifetime/fails_after_finalize"))
    if library.startswith("openmpi"):
        assert job.wait().status == 3
        return
    job.wait_for(lambda: "exited" in job.ferry("status").stdout, "rank 0 to exit")
    job.drain("local0")
    job.kill_node("local0")
    (ferry.directory / "stop").touch()
    run = job.wait()
    assert (run.status, run.stdout) == (3 | 4, "results\n") and "exited with status 3" in run.stderr


def test_a_signal_after_mpi_finalize_ends_the_others_only_if_the_librarys_launcher_would(ferry, build, library):
    job = ferry.start("--local", 2, "-n", 2, build("lifetime/dies_after_finalize"))
    if library == "intel":
        job.wait_for(lambda: "exited" in job.ferry("status").stdout, "rank 0 to die")
        (ferry.directory / "stop").touch()
    run = job.wait()
    assert (run.status, run.stdout) == (137, "results\n" if library == "intel" else "")
    assert "was killed by signal 9" in run.stderr


def test_the_background_command_of_a_rank_that_fails_alone_finishes(ferry, build, library):
    (ferry.directory / "stop").touch()
    script = '"$0"; status=$?; (sleep 7; echo saved $status) & exit $status'
    run = ferry.run("--local", 2, "-n", 2, "sh", "-c", script, build("lifetime/fails_after_finalize"))
    assert run.status != 0
    assert library.startswith("openmpi") or {"saved 3", "saved 4"} <= set(run.lines()), run


def test_the_lookup_of_an_unknown_name_fails_and_the_job_goes_on(ferry, build):
    assert ferry.run("--local", 1, "-n", 2, build("lifetime/looks_up_name")).ok().stdout == 2 * "not found\n"
