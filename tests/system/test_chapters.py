"""The manual's examples work as they are written, for an ordinary user.

Every block that is marked `sh` is run, and so is every job script. The other `bash` blocks build ferry,
change a machine as root, or need hardware; test_documents.py checks their options.
"""

import os
import re
import signal

import pytest

from harness import BUILD, SOURCE, example, wait_until
from harness.processes import send_signal
from harness.shared_site import SharedSite
from harness.ssh_site import SshSite

PATH = f"{BUILD}/bin:{BUILD}/examples:{SOURCE}/examples/host-pool:/usr/bin:/bin"
END_OF_JOB = "touch stop; ferry attach"

# A reader types the next command when the model is in its main loop. The test's ssh needs options.
AS_A_READER = """
ferry() {
    command ferry "$@" || return
    [[ $* != *--detach* ]] || until [[ $(command ferry status) = *": running"* ]]; do sleep 0.2; done
}
ssh() { command $FERRY_SSH "$@"; }
"""


def on_hosts(test):
    return pytest.mark.privileged(pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")(test))


def blocks(chapter, language="sh"):
    (page,) = SOURCE.glob(f"docs/{chapter:02}-*.md")
    return re.findall(rf"^```{language}\n(.*?)^```", page.read_text(), re.MULTILINE | re.DOTALL)


def job_scripts(chapter):
    return [block for block in blocks(chapter, "bash") if block.startswith("#!")]


def shell_for(commands):
    return "bash", "-exo", "pipefail", "-c", "\n".join([AS_A_READER, *commands])


def type_here(ferry, *commands):
    return ferry.execute(*shell_for(commands), env={"PATH": PATH}).ok()


def type_as(user, *commands):
    """On the login node."""
    return user.command(f"PATH={user.home}/bin:{PATH}", f"LOCAL_DISK={user.site.scratch}", *shell_for(commands)).ok()


def expect_undisturbed_digest(ferry, output):
    steps, digest = re.findall(r"^steps (\d+)\n(digest \w+)", output, re.MULTILINE)[-1]
    assert digest in ferry.execute(example("ocean"), "--steps", steps).ok().stdout


def test_a_first_drain(ferry):
    assert re.search(r"local0 +drained", type_here(ferry, *blocks(1)).stdout)
    assert "digest" in (ferry.directory / "drained.txt").read_text()


@on_hosts
def test_installing(ferry):
    site = ferry.own(SshSite(ferry, 0))
    assert "digest" in type_as(site.user, *blocks(2)).stdout
    send_signal(site.network.processes("head"), signal.SIGTERM)


def test_will_it_work(ferry):
    assert "would" in type_here(ferry, *blocks(3)).stdout


@on_hosts
def test_running_and_draining_over_ssh(ferry):
    site = ferry.own(SshSite(ferry, 4))
    output = type_as(site.user, *blocks(4), *blocks(5), END_OF_JOB).stdout
    assert sorted(re.findall(r"patching (host\d)$", output, re.MULTILINE)) == site.names
    expect_undisturbed_digest(ferry, output)


@on_hosts
def test_running_under_slurm(ferry):
    site = ferry.own(SharedSite(ferry, 4))
    (user,) = site.users
    user.write("job", *job_scripts(4))
    job = type_as(user, "sbatch --parsable --output=out job").stdout.strip()
    assert wait_until(lambda: site.outcome_of(job), "the job's end") == "COMPLETED 0:0"
    expect_undisturbed_digest(ferry, user.read("out"))


def submit_whole_script(user):
    user.write("segments.sbatch", *job_scripts(6))
    return type_as(user, *blocks(6)).stdout.split()[-1]


def expect_saved_results(site, job, reported_steps):
    (user,) = site.users
    assert wait_until(lambda: site.outcome_of(job), "the job's end") == "COMPLETED 0:0", user.read("segments.out")
    assert re.findall(r"^step (\d+)", user.read("segments.out"), re.MULTILINE) == reported_steps.split()
    expect_undisturbed_digest(site.ferry, user.read("segments.out"))
    assert sorted(os.listdir(user.home / "saved/latest")) == ["history.nc", *(f"restart.{rank}" for rank in range(6))]
    assert os.readlink(user.home / "saved/latest") == "600"


@on_hosts
def test_the_whole_job_script_outlasts_a_node(ferry):
    site = ferry.own(SharedSite(ferry, 4))
    (user,) = site.users
    (user.home / "bin").mkdir()
    user.write("bin/ocean", f"""#!/bin/sh
        case "$*" in *300) touch ~/paused; until [ -e ~/go ]; do sleep 0.5; done; esac
        exec {example("ocean")} "$@"\n""")
    job = submit_whole_script(user)
    wait_until((user.home / "paused").exists, "the first segment")
    site.set_state("n1", "DRAIN")
    site.switch_off_and_on("n1")
    (user.home / "go").touch()
    expect_saved_results(site, job, "1 100 200 300 400 500 600")


@on_hosts
def test_the_whole_job_script_goes_on_after_the_last_saved_segment(ferry):
    site = ferry.own(SharedSite(ferry, 4))
    (user,) = site.users
    type_as(user, "mkdir -p saved/300; ln -s 300 saved/latest",
            "ferry run -n 6 ocean --restart saved/300/restart --steps 300")
    expect_saved_results(site, submit_whole_script(user), "400 500 600")


def finish_batch(site, output):
    (user,) = site.users
    assert user.hosts_of_ranks() == ["n0", "n0", "n2", "n2"]
    (user.home / "stop").touch()
    wait_until(lambda: not site.jobs("-u", str(user.uid)), "the job's end")
    expect_undisturbed_digest(site.ferry, user.read(output))


@on_hosts
def test_ferry_sbatch(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    user.write("plain.sbatch", job_scripts(7)[0])
    site.set_state("n2", "DRAIN")
    type_as(user, blocks(7)[0])
    wait_until(user.hosts_of_ranks, "the model to run")
    site.set_state("n2", "RESUME")
    owner = site.claim("n1")
    wait_until(lambda: owner in site.jobs("-t", "running"), "the owner to get n1")
    finish_batch(site, "plain.out")


@on_hosts
def test_borrowing_under_plain_sbatch(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    user.write("job", job_scripts(7)[1])
    type_as(user, "sbatch job")
    wait_until(user.hosts_of_ranks, "the model to run")
    site.set_state("n1", "DRAIN")
    wait_until(lambda: site.state_of("n1") == "drained", "n1 to be free")
    finish_batch(site, "borrowing.out")


@on_hosts
def test_borrowing_without_slurm(ferry):
    user = ferry.own(SshSite(ferry, 3)).user
    type_as(user, *blocks(7)[1:])
    wait_until(lambda: user.read("away") == "host1\n", "host1 to be released")
    assert user.hosts_of_ranks() == ["host0", "host0", "host2", "host2"]
    expect_undisturbed_digest(ferry, type_as(user, END_OF_JOB).stdout)


@on_hosts
def test_local_files(ferry):
    output = type_as(ferry.own(SshSite(ferry, 2)).user, *blocks(8)).stdout
    assert ".ferry-store-" in output and blocks(8, "text")[-1] in output
    expect_undisturbed_digest(ferry, output)


@on_hosts
def test_the_administrators_guide(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    *commands, cleaner = blocks(9)
    user.write("plain.sbatch", job_scripts(7)[0])
    type_as(user, f"export FERRY_CONFIG={BUILD}/share/ferry/ferry.conf SBATCH_NO_KILL=set",
            f"PATH={BUILD}/lib/ferry/launchers:$PATH", "sbatch plain.sbatch")
    wait_until(user.hosts_of_ranks, "the model to run")
    assert f"user{user.uid}" in site.command("bash", "-exc", "\n".join(commands)).ok().stdout
    wait_until(lambda: site.state_of("n1") == "drained", "n1 to be free")
    finish_batch(site, "plain.out")

    left = type_as(user, "cd $LOCAL_DISK; mkdir .ferry-store-1; touch -d '1 year ago' old .ferry-store-1/kept",
                   cleaner, "find . -type f").stdout
    assert left == "./.ferry-store-1/kept\n"


def test_when_something_goes_wrong(ferry):
    output = type_here(ferry, *blocks(10), END_OF_JOB).stdout
    assert "leave local0 on" in output and "event drained" in output
    assert "traceEvents" in (ferry.directory / "trace.json").read_text()


def test_the_module_comes_first_again_after_an_mpis_own(ferry):
    (guide,) = SOURCE.glob("docs/09-*.md")
    use, load, again = re.findall(r"^ +(module .*)|`(module unload .*; .*?)`", guide.read_text(), re.MULTILINE)
    commands = ". /usr/share/modules/init/bash", use[0].replace("/opt/ferry", str(BUILD)), load[0]
    found = type_here(ferry, *commands, "type -p mpirun", "PATH=/usr/bin:$PATH", again[1], "type -p mpirun").stdout
    assert found.split() == 2 * [f"{BUILD}/lib/ferry/launchers/mpirun"]
