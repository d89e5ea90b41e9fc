"""ferry under sbatch, against real Slurm daemons."""

import os
import re
import signal

import pytest

from harness import FERRY, SOURCE, example, wait_until
from harness.slurm import Slurm

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and network namespaces need root"),
              pytest.mark.privileged]

TRAFFIC = [example("traffic"), "--rate", 2000]


@pytest.fixture
def slurm(ferry):
    ferry.environment["PATH"] += f":{FERRY.parent}"
    return ferry.own(Slurm(ferry, 4))


class Batch:
    def __init__(self, slurm, *arguments):
        self.slurm, self.directory = slurm, slurm.ferry.directory
        self.sbatch = slurm.submit(*arguments)

    def read(self, name):
        return (self.directory / name).read_text() if (self.directory / name).exists() else ""

    def wait_for(self, condition, what):
        try:
            self.sbatch.wait_for(condition, what)
        except AssertionError as error:
            raise AssertionError(f"{error}\n{self.read('err')}") from None

    def nodes(self):
        status = self.slurm.command(FERRY, "status", "--json")
        running = status.status == 0 and status.json()["state"] == "running"
        return {node["name"]: node for node in status.json()["nodes"]} if running else {}

    def wait_for_state(self, node, state):
        self.wait_for(lambda: self.nodes().get(node, {}).get("state") == state, f"{node} to be {state}")

    def finish(self):
        (self.directory / "stop").touch()
        self.wait_for(lambda: self.slurm.command("squeue", "-ht", "running").stdout == "", "the end")
        assert "ExitCode=0:0" in self.slurm.command("scontrol", "show", "job", 1).stdout, self.read("err")

    def finish_like_an_undisturbed_run(self, ranks):
        self.finish()
        steps = self.read("out").split("steps ")[1].split()[0]
        undisturbed = self.slurm.ferry.mpirun("-n", ranks, TRAFFIC[0], "--steps", steps).ok()
        assert self.read("out") == undisturbed.stdout


def test_a_job_takes_its_nodes_and_ranks_from_the_allocation(slurm):
    batch = Batch(slurm, "--nodes=3", "--ntasks-per-node=2", "--wrap",
                  "ferry run sh -c 'echo $FERRY_RANK $(hostname)' && ferry run sh -c 'exit 7'")
    assert batch.sbatch.wait().status == 7, batch.read("err")
    assert sorted(batch.read("out").splitlines()) == [f"{rank} host{rank // 2}" for rank in range(6)]
    assert sorted("--no-kill" in line for line in batch.read("err").splitlines()) == [False, True]


def test_wrappers_see_the_variables_of_srun(slurm):
    script = "echo $SLURM_PROCID $SLURM_NTASKS $SLURM_LOCALID $SLURM_NODEID $SLURM_GTIDS $SLURMD_NODENAME"
    batch = Batch(slurm, "--nodes=2", "--ntasks-per-node=2", "--wrap",
                  f"ferry run sh -c '{script}' >ferried && srun sh -c '{script}'")
    assert batch.sbatch.wait().status == 0, batch.read("err")
    assert sorted(batch.read("ferried").splitlines()) == sorted(batch.read("out").splitlines())


def check_must_stay_on(slurm, node, words):
    """Drains the node. No command may say that it can lose power."""
    here = slurm.network.inside(slurm.hosts[node])
    for options in ["--dry-run"], [], ["--no-wait"]:
        drain = slurm.command(FERRY, "drain", "--json", node, *options)
        assert (drain.status, drain.json()["ok"], drain.json()["must_stay_on"]) == (1, False, [node])
        assert "but must stay on" in drain.stderr and words in drain.stderr
    by_owner = slurm.ferry.command("drain", "--here", inside=here)
    assert by_owner.status == 1 and words in by_owner.stderr
    status = slurm.command(FERRY, "status", "--json").ok().json()["nodes"][int(node[1:])]
    assert status["state"] == "drained" and words in status["must_stay_on"]
    for command in ["drain", "--stay-on", node], ["status"], ["history"]:
        said = slurm.command(FERRY, *command).ok().stdout
        assert words in said and f"{node} is drained, and may lose power" not in said


def test_without_no_kill_a_drained_node_must_stay_on(slurm):
    batch = Batch(slurm, "--nodes=3", "--no-requeue", "--wrap",
                  f"ferry run -n 2 --spares 1 {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n1", "active")
    check_must_stay_on(slurm, "n1", "without --no-kill")
    assert "no node may lose power" in batch.read("err")
    slurm.set_state("n1", "DOWN")
    assert "JobState=RUNNING" not in slurm.command("scontrol", "show", "job").ok().stdout


def test_with_no_kill_only_the_node_of_the_script_must_stay_on(slurm):
    accounting = slurm.ferry.make_directory(slurm.ferry.root / "bin") / "sacct"
    # As in a job's first seconds, the first answer is empty.
    accounting.write_text("#!/bin/sh\n[ ! -e asked ] || echo sbatch --wait script\n: >asked\n")
    accounting.chmod(0o755)
    script = slurm.ferry.directory / "script"
    script.write_text(f"#!/bin/sh\n#SBATCH --nodes=4 --no-kill\nPATH={accounting.parent}:$PATH\n"
                      f"ferry run -n 2 --spares 2 {' '.join(map(str, TRAFFIC))} --until stop\n")
    batch = Batch(slurm, script)
    batch.wait_for_state("n1", "active")
    check_must_stay_on(slurm, "n0", "runs the job's script")
    assert batch.read("err").startswith("ferry: n0 must stay on")
    assert "n1 is drained, and may lose power" in slurm.command(FERRY, "drain", "n1").ok().stdout
    slurm.power_off("n1")
    slurm.set_state("n1", "DOWN")
    batch.finish_like_an_undisturbed_run(2)


def test_a_silent_host_is_waited_for_until_slurm_sets_it_down(slurm):
    batch = Batch(slurm, "--nodes=3", "--no-kill", "--wrap",
                  f"ferry run -n 3 --assume-no-kill {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n2", "active")
    slurm.network.isolate(slurm.hosts["n2"])
    batch.wait_for(lambda: "waiting for n2" in batch.read("err"), "the notice of the wait")
    slurm.set_state("n2", "DOWN")
    wait_until(lambda: "node n2 was lost (Slurm has set it down)" in batch.read("err"), "the job to stop")


def test_a_node_in_drain_is_emptied_and_handed_back(slurm):
    batch = Batch(slurm, SOURCE / "examples/slurm/ocean.sbatch", *TRAFFIC, "--until", "stop")
    batch.wait_for_state("n1", "active")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for(lambda: "handed n1 back" in batch.read("err"), "n1 to be handed back")
    wait_until(lambda: slurm.command("sinfo", "-hn", "n1", "-o", "%T").stdout == "drained\n",
               "Slurm to have n1 back")
    assert batch.nodes()["n3"]["ranks"] == [2, 3]
    assert "cause: ferry drain: Slurm wants the node back" in slurm.command(FERRY, "history").stdout
    slurm.power_off("n1")
    batch.finish_like_an_undisturbed_run(6)
    assert not list(batch.directory.glob("slurm_job_*"))


def test_ranks_of_a_failing_node_stay_in_the_step_and_survive_its_going_down(slurm):
    batch = Batch(slurm, "--nodes=4", "--no-kill", "--wrap",
                  f"ferry run -n 3 --spares 1 --assume-no-kill {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n2", "active")
    slurm.set_state("n2", "FAIL")
    batch.wait_for(lambda: "n2 is drained, and may lose power" in batch.read("err"), "n2 to be drained")
    moved = slurm.command(FERRY, "status", "--json").ok().json()["ranks"][2]
    accounted = slurm.command("sstat", "--noheader", "--parsable2", "--pidformat", "--jobs=1.0").ok()
    (on_spare,) = (line for line in accounted.lines() if line.startswith("1.0|n3|"))
    assert moved["node"] == "n3" and str(moved["pid"]) in re.split("[|,]", on_spare)
    slurm.power_off("n2")
    slurm.set_state("n2", "DOWN")
    batch.finish_like_an_undisturbed_run(3)


@pytest.mark.parametrize("run", ["ferry run --detach {}", "ferry run {} & echo $! >launcher; wait"],
                         ids=["detached", "killed"])
def test_a_node_is_emptied_while_the_job_has_no_launcher(slurm, run):
    run = run.format(f"-n 2 --spares 1 {' '.join(map(str, TRAFFIC))} --until stop")
    batch = Batch(slurm, "--nodes=3", "--wrap",
                  f"{run}; until [ -e stop ]; do sleep 0.1; done; ferry attach")
    batch.wait_for_state("n1", "active")
    if "--detach" not in run:
        batch.wait_for(lambda: "step 1 " in batch.read("out"), "the first line")
        os.kill(int(batch.read("launcher")), signal.SIGKILL)
    slurm.set_state("n1", "DRAIN")
    batch.wait_for_state("n1", "drained")
    (batch.directory / "stop").touch()
    assert batch.sbatch.wait().status == 0, batch.read("err")


def test_a_node_that_is_resumed_becomes_a_spare_and_scancel_leaves_nothing(slurm):
    batch = Batch(slurm, "--nodes=3", "--wrap",
                  f"ferry run -n 2 --spares 1 {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n0", "active")
    slurm.set_state("n0", "DRAIN")
    batch.wait_for_state("n0", "drained")
    slurm.set_state("n0", "RESUME")
    batch.wait_for_state("n0", "spare")
    slurm.command("scancel", 1).ok()
    wait_until(lambda: all(len(slurm.processes_on(node)) == 1 for node in slurm.hosts),
               "only slurmd to be left")
    assert not [*slurm.ferry.home.glob("jobs/*"), *slurm.ferry.temporary.iterdir()]


def test_a_node_that_could_not_be_emptied_takes_ranks_again_when_it_is_resumed(slurm):
    batch = Batch(slurm, "--nodes=1", "--wrap", f"ferry run {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for(batch.nodes, "the job to run")
    (node,) = batch.nodes()
    slurm.set_state(node, "DRAIN")
    batch.wait_for(lambda: "trying again" in batch.read("err"), "the drain to fail")
    slurm.set_state(node, "RESUME")
    batch.wait_for_state(node, "active")
    batch.finish_like_an_undisturbed_run(1)


def test_a_node_that_was_handed_back_rejoins_from_a_second_allocation(slurm):
    batch = Batch(slurm, SOURCE / "examples/slurm/ocean.sbatch", *TRAFFIC, "--until", "stop")
    batch.wait_for_state("n1", "active")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for(lambda: slurm.state_of("n1") == "drained", "Slurm to have n1 back")
    slurm.set_state("n1", "RESUME")
    undrain = slurm.command(FERRY, "undrain", "n1")
    assert undrain.status == 1 and "sbatch --nodelist=n1 --wrap 'ferry rejoin --job" in undrain.stderr
    slurm.command("sbatch", "--nodelist=n1", "--cpus-per-task=2", "--wrap", "ferry rejoin").ok()
    batch.wait_for_state("n1", "spare")
    slurm.set_state("n2", "DRAIN")
    batch.wait_for(lambda: batch.nodes().get("n1", {}).get("ranks") == [4, 5], "the ranks of n2 to be on n1")
    batch.finish_like_an_undisturbed_run(6)


def test_undrain_starts_an_agent_on_a_node_of_the_allocation(slurm):
    batch = Batch(slurm, "--nodes=3", "--wrap",
                  f"ferry run -n 2 --spares 1 {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n2", "spare")
    os.kill(batch.nodes()["n2"]["pid"], signal.SIGKILL)
    batch.wait_for_state("n2", "lost")
    slurm.command(FERRY, "undrain", "n2").ok()
    slurm.command(FERRY, "move", 0, "--to", "n2").ok()
    batch.finish_like_an_undisturbed_run(2)


def test_under_salloc_every_node_loses_power_and_comes_back(slurm):
    """The last of them takes the first allocation along. Then a second allocation is given up."""
    job = slurm.log_in(SOURCE / "examples/slurm/ocean-salloc", *TRAFFIC, "--until", "stop")

    def states():
        status = slurm.command(FERRY, "status", "--json")
        return {node["name"]: node["state"] for node in status.json()["nodes"]} if status.status == 0 else {}

    job.wait_for_output("step 1 ")
    assert "must stay on" not in job.stderr and "no node may" not in job.stderr
    for node in "n0", "n1", "n2", "n3":
        assert "may lose power" in slurm.command(FERRY, "drain", node).ok().stdout
        slurm.power_off(node)
        slurm.set_state(node, "DOWN")
        slurm.power_on(node)
        slurm.set_state(node, "RESUME")
        job.wait_for(lambda: states().get(node) == "spare", f"{node} to be back")
    assert slurm.command("squeue", "-h", "-t", "running", "-o", "%j").stdout.count("ferry-") == 4
    slurm.set_state("n0", "DRAIN")
    job.wait_for(lambda: slurm.state_of("n0") == "drained", "Slurm to have n0 back")
    (slurm.ferry.directory / "stop").touch()
    output = job.wait().stdout
    steps = output.split("steps ")[1].split()[0]
    assert output == slurm.ferry.mpirun("-n", 6, TRAFFIC[0], "--steps", steps).ok().stdout
    job.wait().ok()
    wait_until(lambda: slurm.command("squeue", "-h").stdout == "", "every allocation to end")


def test_a_request_for_a_node_ends_with_the_job(slurm):
    batch = Batch(slurm, "--nodes=3", "--no-kill", "--wrap", "ferry run -n 2 --spares 1 --hand-back --rejoin auto "
                  f"--rejoin-options=--hold {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n2", "spare")
    slurm.set_state("n2", "DOWN")
    slurm.set_state("n2", "RESUME")
    batch.wait_for(lambda: "asked Slurm for n2 again" in batch.read("err"), "the request")
    assert slurm.command("squeue", "-ht", "pending", "-o", "%n").stdout == "n2\n"
    batch.finish()
    assert slurm.command("squeue", "-ht", "pending").stdout == ""


def test_the_task_that_has_the_id_of_its_array_keeps_its_nodes(slurm):
    batch = Batch(slurm, "--array=0-1", "--nodes=2", "--exclusive", "--no-kill", "--wrap", f"""
        [ $SLURM_JOB_ID = $SLURM_ARRAY_JOB_ID ] || exec sh -c 'until [ -e stop ]; do sleep 0.1; done'
        exec ferry run -n 1 --spares 1 --hand-back {' '.join(map(str, TRAFFIC))} --until stop 2>ferry""")
    batch.wait_for(batch.nodes, "the job to run")
    spare = next(name for name, node in batch.nodes().items() if node["state"] == "spare")
    slurm.set_state(spare, "DRAIN")
    batch.wait_for(lambda: re.search("handed .*back|stays in the", batch.read("ferry")), "the decision")
    assert f"{spare} stays in the allocation, since Slurm takes a job of an array" in batch.read("ferry")
    assert slurm.command("squeue", "-ho", "%D", "--jobs=1").stdout == "2\n2\n"
    batch.finish()


def test_after_a_hand_back_the_next_steps_of_the_script_work(slurm):
    batch = Batch(slurm, "--nodes=4", "--ntasks-per-node=2", "--no-kill", "--wrap", f"""set -e
        scontrol show hostnames >nodes
        ferry run --spares 1 --hand-back {' '.join(map(str, TRAFFIC))} --until stop
        ferry run --spares 1 hostname >run
        ferry run --spares 1 --hostfile nodes -n 6 hostname >file
        ferry srun hostname >ferry-srun
        eval "$(ferry slurm-env)"
        srun hostname >srun
        ferry run --spares 1 hostname >again""")
    batch.wait_for_state("n1", "active")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for(lambda: "handed n1 back" in batch.read("err"), "n1 to be handed back")
    batch.finish()
    for name in "run", "file", "ferry-srun", "srun", "again":
        assert sorted(batch.read(name).split()) == sorted(2 * ["host0", "host2", "host3"]), name
    assert "the allocation no longer has n1" in batch.read("err")


def test_a_node_that_slurm_will_not_take_back_serves_again_when_it_is_resumed(slurm):
    refusing = slurm.ferry.make_directory(slurm.ferry.root / "bin") / "scontrol"
    refusing.write_text('#!/bin/sh\n[ "$1" != update ] || { echo not now; exit 1; }\nexec /usr/bin/scontrol "$@"\n')
    refusing.chmod(0o755)
    batch = Batch(slurm, "--nodes=3", "--wrap", f"PATH={refusing.parent}:$PATH "
                  f"ferry run -n 2 --spares 1 --hand-back {' '.join(map(str, TRAFFIC))} --until stop")
    batch.wait_for_state("n1", "active")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for(lambda: "n1 is empty, but cannot be handed back yet: not now" in batch.read("err"), "the refusal")
    slurm.set_state("n1", "RESUME")
    batch.wait_for_state("n1", "spare")
    batch.finish_like_an_undisturbed_run(2)


def test_a_signal_drains_a_second_allocation_and_scancel_of_the_first_ends_all(slurm):
    batch = Batch(slurm, "--nodes=2", "--ntasks-per-node=2", "--no-kill", "--wrap",
                  "ferry run --detach -n 2 --hand-back --rejoin auto "
                  f"{' '.join(map(str, TRAFFIC))} --until stop; sleep infinity")
    batch.wait_for_state("n1", "active")
    slurm.set_state("n1", "DRAIN")
    batch.wait_for(lambda: slurm.state_of("n1") == "drained", "Slurm to have n1 back")
    slurm.set_state("n1", "RESUME")
    batch.wait_for_state("n1", "spare")
    slurm.command(FERRY, "move", 1, "--to", "n1").ok()
    slurm.command("scancel", "--batch", "--signal=TERM", 2).ok()
    batch.wait_for(lambda: batch.nodes().get("n0", {}).get("ranks") == [0, 1], "rank 1 to leave n1")
    batch.wait_for(lambda: slurm.command(FERRY, "history").stdout.count("n1 has rejoined") == 2, "the next allocation")
    slurm.command("scancel", 1).ok()
    wait_until(lambda: slurm.command("squeue", "-h").stdout == "", "every allocation to end")
