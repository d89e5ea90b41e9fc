"""Unchanged scripts under the module's srun and mpirun, against real Slurm daemons."""

import pytest

from harness import BUILD, FERRY, program
from test_slurm import Batch, pytestmark, slurm  # noqa: F401

ENDS = program("launch/ends")
WHO = "sh -c 'echo $SLURM_PROCID $(hostname) ${FERRY_RANK:+ferried}'"


@pytest.fixture
def site(slurm):  # noqa: F811
    ferry = slurm.ferry
    (ferry.root / "ferry.conf").write_text("spares = 1\nhand-back\nassume-no-kill\n")
    ferry.environment.update(PATH=f"{BUILD}/lib/ferry/launchers:{ferry.environment['PATH']}",
                             FERRY_CONFIG=str(ferry.root / "ferry.conf"))
    return slurm


def submit(site, script, *options):
    (site.ferry.directory / "script").write_text(f"#!/bin/bash -e\n{script}\n")
    return Batch(site, "--no-kill", "--nodes=3", "--ntasks-per-node=2", *options, "script")


def lines_of(batch, name):
    return sorted(line.strip() for line in batch.read(name).splitlines())


def test_a_sites_spare_costs_no_line_a_rank(site):
    launchers = ["mpirun -np $SLURM_NTASKS", "mpirun", "mpirun --emulate hydra -n $SLURM_NTASKS", "srun",
                 "srun -N $SLURM_NNODES -n $SLURM_NTASKS"]
    batch = submit(site, "\n".join(f"{line} {WHO} >out{index}" for index, line in enumerate(launchers)))
    assert batch.sbatch.wait().status == 0, batch.read("err")
    for index in range(len(launchers)):
        assert lines_of(batch, f"out{index}") == [f"{rank} host{rank // 2} ferried" for rank in range(6)]


def test_output_goes_to_the_files_that_srun_names(site):
    both = "sh -c 'echo out ${FERRY_RANK:+ferried}; echo err >&2'"
    batch = submit(site, f"srun -n2 -o all.%j {both}\nsrun -n2 -o one -e two {both}\n"
                         f"srun -n2 --open-mode=append -o one true\nsrun -n2 -o task.%t {both}")
    assert batch.sbatch.wait().status == 0, batch.read("err")
    assert lines_of(batch, "all.1") == 2 * ["err"] + 2 * ["out ferried"]
    assert (lines_of(batch, "one"), lines_of(batch, "two")) == (2 * ["out ferried"], 2 * ["err"])
    assert lines_of(batch, "task.0") == lines_of(batch, "task.1") == ["err", "out"]
    assert batch.read("err").count("Slurm's srun runs this step") == 1 and batch.read("out") == ""


def test_what_is_no_mpi_launch_goes_to_slurm(site):
    batch = submit(site, f"srun --version\nsrun -N1 -n1 {WHO}\nscript -qec 'srun -N1 -n1 --pty tty' /dev/null\n"
                         f"srun -N1 -n2 --exact {WHO} >exact\n"
                         f"/usr/bin/mpirun --allow-run-as-root -np 6 sh -c 'echo native $FERRY_RANK' >native")
    assert batch.sbatch.wait().status == 0, batch.read("err")
    version, task, terminal = batch.read("out").splitlines()[:3]
    assert version.startswith("slurm") and task == "0 host0" and "/dev/pts" in terminal
    assert [line.split()[2:] for line in lines_of(batch, "exact")] == [[], []]
    assert lines_of(batch, "native") == 6 * ["native"]


def test_steps_side_by_side_get_nodes_of_their_own_or_wait(site):
    task = ("sh -c 'test $FERRY_RANK = 1 || { mkdir busy.$(hostname) && "
            "until test -e go; do sleep 0.1; done; rmdir busy.$(hostname); echo done; }'")
    batch = submit(site, f"for step in 1 2 3 4; do srun -N1 -n2 {task} & done; wait")
    batch.wait_for(lambda: len(list(batch.directory.glob("busy.*"))) == 3, "three steps on three nodes")
    (batch.directory / "go").touch()
    assert batch.sbatch.wait().status == 0
    assert lines_of(batch, "out") == 4 * ["done"] and "mkdir" not in batch.read("err")


def test_the_script_goes_on_after_a_hand_back(site):
    batch = submit(site, f"srun -n4 {ENDS} never\n"
                         f"srun -N $SLURM_NNODES -n $SLURM_NNODES hostname >each\n"
                         f"srun -N $SLURM_NNODES -n $SLURM_NNODES -o task.%t hostname\n"
                         f"srun -n4 {WHO} >ranks\nmpirun -np 4 {WHO} >>ranks")
    batch.wait_for_state("n2", "spare")
    site.set_state("n1", "DRAIN")
    batch.wait_for(lambda: "handed n1 back" in batch.read("err"), "the hand-back")
    site.power_off("n1")
    batch.finish()
    assert lines_of(batch, "each") == lines_of(batch, "task.0") + lines_of(batch, "task.1") == ["host0", "host2"]
    assert lines_of(batch, "ranks") == sorted(2 * [f"{rank} host{rank // 2 * 2} ferried" for rank in range(4)])


def test_a_launch_with_nothing_to_report_is_quiet(site):
    (site.ferry.directory / "stop").touch()
    batch = submit(site, f"mpirun {ENDS} never\nsrun --mpi=pmi2 {ENDS} never")
    assert (batch.sbatch.wait().status, batch.read("err")) == (0, "")


def test_all_tasks_get_standard_input_unless_the_line_gives_it_to_task_0(site):
    task = "sh -c 'echo $(cat) ${FERRY_RANK:+ferried}'"
    batch = submit(site, f"echo text >input\nsrun -n2 {task} <input >file\ncat input | srun -n2 {task} >pipe\n"
                         f"srun -n2 --input=0 {task} <input >first")
    assert batch.sbatch.wait().status == 0, batch.read("err")
    assert lines_of(batch, "file") == lines_of(batch, "pipe") == ["text ferried", "text ferried"]
    assert lines_of(batch, "first") == ["ferried", "text ferried"]


def test_tasks_that_read_no_input_do_not_hold_up_one_that_does(site):
    task = "sh -c 'case $SLURM_PROCID in 0) ;; 1) until [ -e read ]; do sleep 1; done ;; 2) wc -c; touch read ;; esac'"
    batch = submit(site, f"head -c 5000000 /dev/zero | srun -n3 {task} >count")
    assert batch.sbatch.wait().status == 0, batch.read("err")
    assert lines_of(batch, "count") == ["5000000"]


def test_steps_reach_a_borrowed_node_or_fail_at_once(site):
    (site.ferry.root / "ferry.conf").write_text("hand-back\nrejoin = auto\nassume-no-kill\n")
    batch = submit(site, f"srun {ENDS} never\nsrun -N1 -n1 -w n1 hostname >one\n"
                         f"srun -N $SLURM_NNODES -n $SLURM_NNODES -o task.%t true || echo $? >all")
    batch.wait_for_state("n1", "active")
    job, = site.command(FERRY, "status", "--all", "--json").ok().json()["jobs"]
    assert [node["drainable"] for node in job["nodes"]] == 3 * [True]
    site.set_state("n1", "DRAIN")
    batch.wait_for(lambda: "handed n1 back" in batch.read("err"), "the hand-back")
    batch.finish()
    assert (lines_of(batch, "one"), lines_of(batch, "all")) == (["host3"], ["1"])
    assert "cannot reach the script's borrowed nodes" in batch.read("err")
