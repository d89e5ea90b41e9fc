"""Lines from job scripts run with one word changed, or are refused with what to write."""

import functools
import os
import shlex
import shutil
import signal

import pytest

from harness import BUILD, FERRY, program
from harness.ferry import Job
from harness.other_mpis import PACKAGES, OtherMpi
from test_launch_errors import check_error

COUPLED = program("launch/coupled")
ENDS = program("launch/ends")


@pytest.fixture
def stop(ferry):
    ferry.environment["STOP"] = str(ferry.directory / "stop")
    return ferry.directory / "stop"


@pytest.mark.parametrize("library", ["openmpi4", *PACKAGES])
def test_the_parts_of_a_coupled_job_keep_what_is_theirs_through_a_drain(ferry, stop, library):
    coupled = COUPLED if library == "openmpi4" else OtherMpi(ferry, library).program("launch/coupled")
    ferry.make_directory(ferry.directory / "io")
    job = ferry.start("--local", 3, "--spares", 1, "-genv", "TIDE", "low",
                      "-n", 2, "-env", "TIDE", "high", coupled, "ocean", ":", "-n", 1, coupled, "ice", ":",
                      "-n", 1, "-wdir", "io", coupled, "server").wait_running()
    assert [move["rank"] for move in job.drain("local1")["moves"]] in ([2, 3], [3, 2])
    stop.touch()
    assert job.wait().ok().lines() == [
        "0 ocean application 0 of sum 3 in work, tide high",
        "1 ocean application 0 of sum 3 in work, tide high",
        "2 ice application 1 of sum 3 in work, tide low",
        "3 server application 2 of sum 3 in io, tide low"]


def test_each_line_of_multi_prog_is_an_application(ferry, stop):
    stop.touch()
    (ferry.directory / "programs").write_text(f"0,2 {COUPLED} ocean%o\n# the rest\n* \\\n{COUPLED} io%t\n")
    run = ferry.command("srun", "--local", 2, "-n3", "--multi-prog", "programs").ok()
    assert [line.split()[:4] for line in run.lines()] == [
        ["0", "ocean0", "application", "0"], ["1", "io1", "application", "1"],
        ["2", "ocean1", "application", "0"]]


def test_each_part_gets_the_preload_in_front_of_its_own(ferry):
    show = ["sh", "-c", "echo $FERRY_RANK ${LD_PRELOAD##*/}"]
    run = ferry.run("-n", 1, *show, ":", "-n", 1, "-x", "LD_PRELOAD=libm.so.6", *show).ok()
    assert (run.lines(), run.stderr) == (["0 libferry.so", "1 libferry.so:libm.so.6"], "")


def test_a_program_in_the_working_directory_comes_after_the_path(ferry):
    for name in "model", "true":
        shutil.copy("/bin/echo", ferry.directory / name)
    assert [ferry.run(name, "here").ok().stdout for name in ("model", "true")] == ["here\n", ""]


@pytest.mark.parametrize("line, notes", [
    ("run -np 2 --allow-run-as-root --oversubscribe --mca coll ^hcoll --mca io ompio", []),
    ("run -n 2 -launcher ssh -genvall -genv OMP_STACKSIZE=1G", []),
    ("run -np 2 --mca pml ucx --mca btl ^openib -x UCX_TLS=rc",
     ["ignoring OMPI_MCA_btl, OMPI_MCA_pml, UCX_TLS: ferry carries the job's messages itself"]),
    ("run -np 2 -genv I_MPI_FABRICS shm:ofi -iface ib0", ["I_MPI_FABRICS"]),
    ("run -np 2 --native --mca btl self,vader", []),
    ("run --local 3 --spares 1 -ppn 1 -print-rank-map", ["local0 starts with ranks 0", "ranks 1", "spare"]),
    ("run -n 2 --cpu-bind verbose,none -depth 1", ["is not bound", "is not bound"]),
    ("run -n 2 --bind-to user:1000,1000", 2 * ["is not bound: the node does not offer"]),
    ("srun --local 2 --exclude=", []),
    ("srun --local 2 -x local1,far", ["--exclude names far, which the job does not have"]),
    ("srun --local 2 --ntasks=2 --mpi=pmi2 -K --cpu_bind=none", ["ignoring --mpi: ferry carries"]),
])
def test_options_are_honoured_in_silence_or_noted(ferry, line, notes):
    run = ferry.command(*shlex.split(line), ENDS, "return").ok()
    said = run.stderr.splitlines()
    assert len(said) == len(notes) and all(note in text for note, text in zip(notes, said)), said


@pytest.mark.parametrize("line, words", [
    ("run -n 2 true : false", "false needs a number of ranks"),
    ("run -n 2 true :", "a program must follow each ':'"),
    ("run --spares some true", "--spares = some: write a number"),
    ("run -np", "write -np N"),
    ("run --mca btl", "write --mca NAME VALUE"),
    ("run --host-file h true", "no option --host-file"),
    ("run --map-by seq true", "--rankfile"),
    ("run --map-by socket:span true", "ppr:N:socket"),
    ("run --bind-to socket:2 true", "-bind-to core:N"),
    ("run --mca rmaps_base_n_pernode 2 true", "write --map-by"),
    ("run --cpu-set 0-3 true", "--rankfile"),
    ("run --app absent", "absent: No such file"),
    ("run --app /dev/null true", "either in /dev/null or on the command line"),
    ("run --rankfile /etc/passwd true", "expected 'rank N=HOST"),
    ("run --emulate poe true", "write openmpi4"),
    ("run -launcher fork -hosts a,b true", "--local"),
    ("run --agent-prefix \"sh '\" true", "quote"),
    ("srun -n 2 true", "sbatch"),
    ("srun --local 2 -N 3 true", "--nodes asks for 3 nodes, and the job has 2"),
    ("srun --local 2 --ntasks-per 2 true", "--ntasks-per-node is meant"),
    ("srun --local 2 -np 2 true", "-n p: write a number"),
    ("srun --local 2 -w far true", "far is not one of the job's nodes"),
    ("srun --local 2 --cpu-bind=gpus true", "write none, threads"),
    ("run --hostfile '' true", "--hostfile has an empty value"),
    ("run --rankfile= true", "--rankfile has an empty value"),
    ("run --app '' true", "--app has an empty value"),
    ("run --spares '' true", "--spares: its value is empty"),
    ("run --timeout= --local 1 true", "--timeout: its value is empty"),
    ("stop --job ''", "--job: its value is empty"),
    ("srun --local 2 -x ./absent true", "absent: No such file"),
    ("srun --local 2 --multi-prog /dev/null", "rank 0 of the job's 2 has no program"),
])
def test_a_bad_line_is_told_what_to_write(ferry, line, words):
    check_error(ferry.command(*shlex.split(line)), 2, words)


def test_the_nodes_come_from_pbs(ferry):
    (ferry.directory / "nodes").write_text(3 * "localhost\n")
    run = ferry.run("printenv", "FERRY_RANK", env={"PBS_NODEFILE": "nodes"})
    assert run.ok().lines() == ["0", "1", "2"]


def test_variables_can_be_held_back(ferry):
    show = ["/bin/sh", "-c", "echo $A.$B.$C"]
    for line in "run -genvlist A -env C 3", "srun --local 1 --export=A,C=3":
        assert ferry.command(*line.split(), *show, env={"A": "1", "B": "2"}).ok().stdout == "1..3\n"


@pytest.mark.parametrize("line, variables, lines", [
    ("run -genvlist A -envlist B", {}, ["1.2."]),
    ("run -genvlist A -envnone", {}, [".."]),
    ("run -genvnone -envall", {}, ["1.2.3"]),
    ("run -n 1", {"OMPI_MCA_orte_tag_output": "1"}, ["[1,0]<stdout>:1.2.3"]),
    ("run --timeout 600", {"MPIEXEC_TIMEOUT": "some"}, ["1.2.3"]),
    ("srun --local 1 --export=A,B='x,y'", {}, ["1.'x,y'."]),
    ("srun --local 1", {"SLURM_EXPORT_ENV": "B", "SLURM_LABELIO": "1"}, ["0: .2."]),
    ("srun --local 1 --export=ALL", {"SLURM_EXPORT_ENV": "A=4"}, ["1.2.3"]),
    ("srun --local 2", {"SLURM_NTASKS": "3"}, 3 * ["1.2.3"]),
    ("srun --local 2 -n 1", {"SLURM_NTASKS": "3"}, ["1.2.3"]),
    ("srun --local 010 --spares 7", {}, 3 * ["1.2.3"]),
])
def test_options_and_variables_mean_what_they_do_to_the_launcher(ferry, line, variables, lines):
    run = ferry.command(*line.split(), "sh", "-c", "echo $A.$B.$C", env={"A": "1", "B": "2", "C": "3", **variables})
    assert (run.ok().lines(), run.stderr) == (lines, "")


def test_a_variable_that_is_not_read_is_noted(ferry):
    run = ferry.command("srun", "--local", 1, "echo", "here", env={"SLURM_STDOUTMODE": "log"}).ok()
    assert run.stdout == "here\n" and "ignoring SLURM_STDOUTMODE" in run.stderr


def test_many_parts_share_their_environment_or_are_refused(ferry):
    env = {f"TABLE_{number}": 100_000 * "x" for number in range(8)}
    parts = ferry.directory / "parts"
    parts.write_text("".join(f"-n 1 -x ODD={part % 2} printenv ODD FERRY_APPNUM\n" for part in range(24)))
    lines = ferry.run("--emulate", "openmpi4", "--app", parts, env=env).ok().stdout.split()
    assert sorted(map(int, lines)) == sorted([*range(24), *12 * [0, 1]])
    parts.write_text("".join(f"-n 1 -x MEMBER={part} true\n" for part in range(24)))
    check_error(ferry.run("--app", parts, env=env), 2, "24 different environments")
    ferry.check_nothing_left()


def test_input_that_grows_during_the_launch_or_is_a_directory(ferry):
    (ferry.directory / "input").write_text("first\n")
    ferry.give(ferry.directory / "input")
    grow = "sh -c 'echo second >>input; exec \"$@\"' sh"
    run = ferry.execute("sh", "-c", '"$@" <input', "sh", FERRY, "run", "--local", 1, "--agent-prefix", grow, "cat")
    assert run.ok().stdout == "first\nsecond\n"
    assert ferry.execute("sh", "-c", '"$@" <.', "sh", FERRY, "run", "--local", 1, "cat").ok().stdout == ""


def test_a_script_runs_unchanged_under_the_module(ferry):
    script = (f". /usr/share/modules/init/bash; module use {BUILD}/share/modulefiles; "
              f"module load ferry-mpirun; mpiexec -n 1 echo $FERRY_SPARES; exec mpirun --local 3 -np 2 {ENDS} never")
    job = ferry.spawn("bash", "-c", script, kind=functools.partial(Job, ferry.command, ()),
                      env={"FERRY_SPARES": "1"})
    job.wait_for_output("ready", 2)
    assert [node["ranks"] for node in job.wait_running().status()["nodes"]] == [[0], [1], []]
    job.drain("local0")
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stdout.startswith("1\n")


def test_an_interrupted_drain_says_that_it_continues(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "--job", "tides", ENDS, "never").wait_running()
    drain = ferry.spawn("env", "--default-signal=INT", FERRY, "drain", "local0", "--job", "tides",
                        "--bandwidth", "1kB/s")
    job.wait_for(lambda: job.node("local0")["state"] == "draining", "the drain to begin")
    os.kill(drain.pid, signal.SIGINT)
    said = drain.wait()
    assert said.status == -signal.SIGINT and "the drain continues" in said.stderr
    assert job.node("local0")["state"] == "draining"
    ferry.command(*said.stderr.split("`")[-2].split()[1:]).ok()
    assert job.node("local0")["state"] == "active"
    (ferry.directory / "stop").touch()
    job.wait().ok()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose a user's groups")
@pytest.mark.privileged
@pytest.mark.parametrize("user", [0, 65534])
def test_check_tells_whether_ranks_can_use_a_supplementary_group(ferry, user):
    for path in ferry.root, ferry.home, ferry.directory, ferry.temporary:
        os.chown(path, user, user)
    as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--groups=4321", FERRY]
    run = ferry.execute(*as_user, "run", "sh", "-c", "touch data && chgrp 4321 data")
    (groups,) = (check for check in ferry.execute(*as_user, "check", "--json").ok().json()["checks"]
                 if check["name"] == "groups")
    assert (run.status, groups["ok"]) == (0, True)
    assert (ferry.directory / "data").stat().st_gid == 4321
