"""A script of `ferry sbatch` survives a controller that is slow or absent, and asks little of it."""

import signal
import time

import pytest
from test_sbatch import FETCH, HEADER, MODEL, PAUSE, STAGE, await_model, expect_end, let_owner_take, submit
from test_sbatch import pytestmark  # noqa: F401

from harness import FERRY, wait_until
from harness.processes import send_signal
from harness.shared_site import SharedSite

SCRIPT = f"set -e; {STAGE}; {MODEL}; {FETCH}"
MOVED = "0 n0\n1 n0\n2 n2\n3 n2\n"


class Site(SharedSite):
    def _start_controller(self):
        super()._start_controller()
        self.controller = self.started

    def _start(self, host, *command):
        self.started = super()._start(host, *command)
        return self.started


def submit_with_commands(site, text, *options, variables=()):
    """Within the job, Slurm's commands run that shell text first. In it, `real` is the command itself."""
    (user,) = site.users
    user.command("mkdir", "bin", "seen").ok()
    for name in "sbatch", "scancel", "scontrol", "sinfo", "squeue":
        user.write(f"bin/{name}", f"""#!/bin/sh
            real() {{ /usr/bin/{name} "$@"; }}
            name={name}
            if [ -n "$SLURM_JOB_ID" ]; then {text}; fi
            real "$@"\n""")
    user.write("job", f"{HEADER}{SCRIPT}\n")
    submitted = user.command("sh", "-c", 'PATH=$HOME/bin:$PATH exec env "$@"', "-", *variables, FERRY, "sbatch",
                             "--parsable", *options, "job")
    return user, submitted.ok().stdout.strip()


def expect_to_survive_preemption(site, user, job):
    wait_until(lambda: "3 line" in user.read("out") or site.outcome_of(job), "the model's output")
    assert not site.outcome_of(job), user.read("err")
    await_model(user)
    assert len(site.jobs("-u", str(user.uid), "-n", f"ferry-{job}-n1")) == 1, user.read("err")
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == MOVED


@pytest.mark.parametrize("where", [[], ["--script-partition=service"]], ids=["first_node", "service_node"])
@pytest.mark.parametrize("effect", ["true", 'real "$@" >/dev/null 2>&1'], ids=["lost_order", "lost_answer"])
def test_each_kind_of_command_fails_once(ferry, where, effect):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit_with_commands(site, f"""
        if mkdir $HOME/seen/$(echo $name "$@" | tr -d 0-9 | cksum | tr ' ' -) 2>/dev/null; then
            {effect}; echo "$name: error: Socket timed out on send/recv operation" >&2; exit 1
        fi""", *where)
    expect_to_survive_preemption(site, user, job)


@pytest.mark.parametrize("command", ["scontrol show job", "sbatch --parsable", "scontrol update"])
@pytest.mark.parametrize("fault", ["stall", "restart"])
def test_the_controller_is_away_for_longer_than_a_command_waits(ferry, command, fault):
    site = ferry.own(Site(ferry, 3, settings="MessageTimeout=3"))
    user, job = submit_with_commands(site, f"""
        case "$name $*" in *--test-only*) ;; "{command}"*) if mkdir $HOME/seen/once 2>/dev/null; then
            until [ -e $HOME/go ]; do sleep 0.1; done; real "$@" || {{ touch $HOME/failed; exit 1; }}; exit
        fi; esac""")
    wait_until((user.home / "seen/once").exists, "the command")
    send_signal([site.controller.pid], signal.SIGSTOP if fault == "stall" else signal.SIGTERM)
    if fault == "restart":
        site.controller.wait()
    (user.home / "go").touch()
    wait_until((user.home / "failed").exists, "the command to give up")
    if fault == "restart":
        site.log_in("slurmctld", "-D")
    else:
        send_signal([site.controller.pid], signal.SIGCONT)
    expect_to_survive_preemption(site, user, job)


def test_a_launch_just_after_a_restart_waits_until_the_controller_has_heard_from_the_nodes(ferry):
    site = ferry.own(Site(ferry, 2))
    user, job = submit(site, f"set -e; {STAGE}; {PAUSE}; {FETCH}")
    wait_until((user.home / "paused").exists, "the script to pause")
    send_signal([site.controller.pid], signal.SIGTERM)
    site.controller.wait()
    (user.home / "stop").touch()
    site.log_in("slurmctld", "-D")
    wait_until(lambda: site.command("squeue").status == 0, "the controller to answer")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n"


def test_the_users_defaults_for_sbatch_do_not_reach_the_requests(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    user.write("job", f"{HEADER}export SBATCH_WAIT=1 SBATCH_ARRAY_INX=0-3 SBATCH_PARTITION=service\n{SCRIPT}\n")
    expect_to_survive_preemption(site, user, user.ferry_sbatch("job"))


def test_a_running_script_stays_below_slurms_default_rate_limit(ferry):
    """A slow machine only makes fewer calls. Each sinfo makes two."""
    site = ferry.own(SharedSite(ferry, 4))
    user, job = submit_with_commands(site, "echo $name >>$HOME/calls", "--nodes=4", "--nodelist=n[0-3]")
    await_model(user)
    before, began = len(user.read("calls")), time.monotonic()
    wait_until(lambda: user.read("calls")[before:].count("squeue") >= 40, "forty questions")
    calls = user.read("calls")[before:].split()
    assert len(calls) + calls.count("sinfo") <= 2 * (time.monotonic() - began) + 10  # the limit allows a burst of 30
    expect_end(site, user, job, "COMPLETED 0:0")
