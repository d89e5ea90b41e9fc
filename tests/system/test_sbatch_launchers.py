"""In a script of `ferry sbatch`, Slurm's and the MPI's own commands work as under sbatch, or the job ends loudly."""

import pytest
from test_sbatch import FETCH, HEADER, MODEL, PAUSE, STAGE, await_model, expect_end, let_owner_take, submit
from test_sbatch import pytestmark  # noqa: F401

from harness import FERRY, wait_until
from harness.chatter import CHATTER, expect_all_chatter
from harness.shared_site import SharedSite

UNMOVED = "0 n0\n1 n0\n2 n1\n3 n1\n"


def await_pause(user):
    wait_until((user.home / "paused").exists, "the script to pause")


def test_a_script_without_a_launch_stays_as_it_was_submitted(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"cmp $0 job && {PAUSE}")
    await_pause(user)
    assert site.command("squeue", "-ho", "%A %D %o").stdout == f"{job} 2 {user.home}/job\n"
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("err") == ""


@pytest.mark.parametrize("export", ["ALL", "NONE"])
def test_a_login_shell_that_puts_the_mpi_first_survives_a_preemption(ferry, export):
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    user.write("profile", "from_profile=yes\n")
    user.write("job", HEADER.replace("bash", "bash -l") + f"""set -eux
        export FERRY_HOME={user.home}/.ferry PATH=/usr/bin:$PATH
        cmp $0 job; echo ${{from_profile-no}} >profiled
        timeout 600 {MODEL} & echo $! >pid; wait $!""")
    job = user.command("env", f"BASH_ENV={user.home}/profile", FERRY, "sbatch", "--parsable", f"--export={export}",
                       "job").ok().stdout.strip()
    await_model(user)
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    expect_all_chatter(user.read("out"), 4)
    assert user.read("profiled") == ("yes\n" if export == "ALL" else "no\n")
    assert "stand_ins" not in user.read("err")


def test_a_pipe_from_the_first_launch_ends_with_it(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"set -e; {STAGE} 2>&1 | cat; squeue -h >queue; {FETCH}")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == UNMOVED and "ferry-" in user.read("queue")


def test_sbcast_after_a_move_reaches_every_node(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    check = "srun sh -c 'cmp $SCRATCH/tool /bin/bash && $SCRATCH/tool -c \"echo $SLURMD_NODENAME\"' | sort >fetched"
    user, job = submit(site, f"""set -e; srun sh -c 'echo old >$SCRATCH/tool'; {PAUSE}
        if sbcast /bin/bash $SCRATCH/tool; then exit 9; fi
        sbcast -pf --compress /bin/bash $SCRATCH/tool; {check}""")
    await_pause(user)
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "n0\nn0\nn2\nn2\n"


def test_slurms_own_sbcast_in_a_helper_reaches_every_node(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    site.users[0].write("helper", "echo new >input; /usr/bin/sbcast -f input $SCRATCH/a\n"
                                  "PATH=/usr/bin sbcast -f input $SCRATCH/b")
    user, job = submit(site, """set -e; srun sh -c 'echo old | tee $SCRATCH/a >$SCRATCH/b'; squeue -h >queue
        sh helper; srun sh -c 'cat $SCRATCH/a $SCRATCH/b; echo $LD_PRELOAD >>preloaded' >fetched""")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "new\n" * 8 and "ferry-" in user.read("queue")
    assert "libferry-script" not in user.read("preloaded")


def submit_with_logins(site, commands):
    """The helper's ssh only prints its arguments."""
    (user,) = site.users
    user.command("cp", "/bin/echo", "ssh").ok()
    user.write("helper", "for host in user@n1 n0 gateway; do ./ssh -qp 22 -l n1 $host cat n1; done >logins")
    return submit(site, commands)


def test_a_login_follows_a_node_to_its_new_machine(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit_with_logins(site, f"set -e; {STAGE}; {PAUSE}; {FETCH}; sh helper")
    await_pause(user)
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("logins") == "".join(f"-qp 22 -l n1 {host} cat n1\n" for host in ("user@n2", "n0", "gateway"))


def test_a_login_before_the_first_launch_keeps_the_job_whole(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit_with_logins(site, f"set -e; sh helper; {STAGE}; squeue -ho %D >queue")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("queue") == "2\n" and "has logged in to n1" in user.read("err") and "@n1" in user.read("logins")


def test_the_hook_disturbs_no_sanitizer_preload_or_container(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    (user,) = site.users
    user.write("main.c", "int main(void) { return 0; }")
    user.command("sh", "-c", "gcc -fsanitize=address -o checked main.c && cp /usr/bin/printenv apptainer").ok()
    user.write("job", f"""{HEADER}set -e; ASAN_OPTIONS=detect_leaks=0 ./checked
        LD_PRELOAD=libm.so.6:$LD_PRELOAD:libdl.so.2 ./apptainer LD_PRELOAD""")
    expect_end(site, user, user.ferry_sbatch("job"), "COMPLETED 0:0")
    assert user.read("out").replace(":", " ").split() == ["libm.so.6", "libdl.so.2"] and user.read("err") == ""


def test_an_sbcast_before_the_first_launch_keeps_the_job_whole(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    site.users[0].write("helper", "/usr/bin/sbcast job $SCRATCH/input")
    user, job = submit(site, "set -e; sh helper; srun cmp $SCRATCH/input job; squeue -ho %D >queue")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("queue") == "2\n" and "sbcast has put files" in user.read("err")


def test_a_task_farm_after_the_first_launch_uses_every_cpu_once(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    task = "srun --exact -N1 -n1 sh -c 'echo $SLURMD_NODENAME >>tasks; until [ -e stop ]; do sleep 0.2; done'"
    user, job = submit(site, f"{STAGE}; for task in 1 2 3 4 5 6; do {task} & done; wait")
    wait_until(lambda: len(user.read("tasks").split()) >= 4, "a task on each CPU")
    assert sorted(user.read("tasks").split()) == ["n0", "n0", "n1", "n1"]
    expect_end(site, user, job, "COMPLETED 0:0")
    assert len(user.read("tasks").split()) == 6


OTHER_LAUNCHERS = {
    "mpirun": "/usr/bin/mpirun.openmpi -np 4 --mca btl self,tcp sh -c 'hostname >>hosts'",
    "srun": "PATH=/usr/bin srun -N1 -n2 sh -c 'hostname >>hosts'; /usr/bin/srun -N2 -n2 sh -c 'hostname >>hosts'",
    "option of mpirun": "mpirun --mca btl self,tcp --merge-stderr-to-stdout -np 4 sh -c 'hostname >>hosts'",
    "option": "srun -o task-%t sh -c 'hostname >>hosts'",
}


@pytest.mark.parametrize("sign, launcher", [("first launch", name) for name in OTHER_LAUNCHERS]
                         + [("text", name) for name in ("mpirun", "srun", "option")])
def test_a_script_that_uses_another_launcher_stays_whole(ferry, launcher, sign):
    site = ferry.own(SharedSite(ferry, 2))
    site.users[0].write("helper", OTHER_LAUNCHERS[launcher])
    commands = f"{STAGE}\n{OTHER_LAUNCHERS[launcher]}" if sign == "text" else f"sh helper; {STAGE}; sh helper"
    user, job = submit(site, f"set -e; {commands}\n{FETCH}")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert set(user.read("hosts").split()) == {"host0", "host1"} and user.read("fetched") == UNMOVED
    assert user.read("err").count("the job stays in one allocation") == 1


@pytest.mark.parametrize("launcher", OTHER_LAUNCHERS)
def test_another_launcher_that_comes_after_the_split_cancels_the_job(ferry, launcher):
    site = ferry.own(SharedSite(ferry, 2))
    site.users[0].write("helper", OTHER_LAUNCHERS[launcher])
    user, job = submit(site, f"{STAGE}; sh helper; touch went-on")
    assert wait_until(lambda: site.outcome_of(job), "the job's end").startswith("CANCELLED"), user.read("err")
    assert "no longer reaches the script's other nodes" in user.read("err")
    assert not (user.home / "went-on").exists() and "host1" not in user.read("hosts")
    wait_until(lambda: not site.jobs(), "no allocation to be left")


def test_the_sites_own_program_still_runs_before_each_step(ferry):
    prolog = ferry.root / "prolog"
    prolog.write_text('#!/bin/sh\necho "$1" >>$HOME/steps\n')
    prolog.chmod(0o755)
    site = ferry.own(SharedSite(ferry, 2, settings=f"SrunProlog={prolog}"))
    user, job = submit(site, f"set -e; srun -n1 /bin/true; {STAGE}; srun -n1 /bin/pwd; srun --input=none {CHATTER}")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert {"/bin/true", "/bin/pwd"} <= set(user.read("steps").split())
    expect_all_chatter(user.read("out").split("\n", 1)[1], 4)


def test_a_split_job_waits_for_a_home_that_does_not_answer(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"set -e; {STAGE}; {PAUSE}; {FETCH}")
    await_pause(user)
    (note,) = (user.home / ".ferry").rglob("*.shape")
    note.chmod(0)
    (user.home / "stop").touch()
    wait_until(lambda: "waiting for $FERRY_HOME" in user.read("err") or site.outcome_of(job), "the next launch")
    note.chmod(0o600)
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == UNMOVED
