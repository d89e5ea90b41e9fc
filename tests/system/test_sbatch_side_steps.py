"""Steps side by side in a script of `ferry sbatch` find their nodes' files after a move."""

from test_sbatch import expect_end, let_owner_take, submit
from test_sbatch import pytestmark  # noqa: F401

from harness import wait_until
from harness.shared_site import SharedSite

ON_EACH_NODE = "srun --overlap --nodes=2 --ntasks=2 --ntasks-per-node=1"


def pause(name):
    return f"touch $HOME/at-{name}; until [ -e $HOME/go-{name} ]; do sleep 0.2; done"


def reach(user, *names):
    wait_until(lambda: all((user.home / f"at-{name}").exists() for name in names), f"the script to get to {names}")


def go(user, *names):
    for name in names:
        (user.home / f"go-{name}").touch()


def test_a_step_after_a_killed_run_that_has_moved_finds_its_files(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"""{ON_EACH_NODE} sh -c 'echo old >$SCRATCH/field; {pause("write-$SLURM_PROCID")}
            echo new >$SCRATCH/field; touch at-new.$SLURM_PROCID; sleep 1000' &
        {pause("kill")}; kill -9 $!; {ON_EACH_NODE} cat $SCRATCH/field >fetched""")
    reach(user, "write-0", "write-1")
    let_owner_take(site, "n1")
    go(user, "write-0", "write-1")
    reach(user, "new.0", "new.1")
    go(user, "kill")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "new\nnew\n"


def submit_with_monitor(ferry, rest):
    """The model and the monitor move, and the model ends. The monitor writes a local file upon `go-note`."""
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"""{ON_EACH_NODE} sh -c 'echo old >$SCRATCH/field; echo input >$SCRATCH/used'
        {ON_EACH_NODE} sh -c 'touch at-monitor.$SLURM_PROCID; until [ -e go-quit ]; do sleep 0.2
            [ ! -e go-note ] || {{ echo note >$SCRATCH/note; touch at-note.$SLURM_PROCID; }}; done' &
        {ON_EACH_NODE} sh -c '{pause("model.$SLURM_PROCID")}; echo new >$SCRATCH/field; rm $SCRATCH/used'
        {rest}""")
    reach(user, "monitor.0", "monitor.1", "model.0", "model.1")
    let_owner_take(site, "n1")
    return site, user, job


def test_a_step_begins_beside_a_moved_monitor_and_outlasts_it(ferry):
    site, user, job = submit_with_monitor(ferry, f"""monitor=$!
        {ON_EACH_NODE} sh -c 'cat $SCRATCH/field; echo newer >$SCRATCH/field; {pause("step.$SLURM_PROCID")}' >fetched &
        {pause("end")}; touch go-quit; wait $monitor || exit; touch go-step.0 go-step.1; wait $! || exit
        {ON_EACH_NODE} sh -c 'cat $SCRATCH/*' >>fetched""")
    go(user, "model.0", "model.1")
    reach(user, "step.0", "step.1")
    go(user, "end")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "new\nnew\nnewer\nnewer\n"


def test_a_step_waits_for_a_moved_run_that_has_newer_files(ferry):
    site, user, job = submit_with_monitor(ferry, f"{ON_EACH_NODE} cat $SCRATCH/note >fetched")
    go(user, "note")
    reach(user, "note.0", "note.1")
    go(user, "model.0", "model.1")
    wait_until(lambda: "waiting for the end of job" in user.read("err"), "the step to wait")
    go(user, "quit")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "note\nnote\n"


def test_a_step_that_has_missed_a_moved_runs_file_ends_the_job(ferry):
    site, user, job = submit_with_monitor(ferry, f"""{ON_EACH_NODE} sh -c '{pause("step.$SLURM_PROCID")}'
        touch went-on go-quit""")
    go(user, "model.0", "model.1")
    reach(user, "step.0", "step.1")
    go(user, "note")
    reach(user, "note.0", "note.1")
    go(user, "step.0", "step.1")
    assert wait_until(lambda: site.outcome_of(job), "the job's end").startswith("CANCELLED"), user.read("err")
    assert "could not see that" in user.read("err") and not (user.home / "went-on").exists()
