"""A drain that has no room borrows a machine, and the job gives the drained one back."""

import os
import signal
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, is_alive, wait_until
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter
from harness.processes import send_signal
from harness.shared_site import SharedSite
from harness.sshd import SshHosts

POOL = SOURCE / "examples/host-pool/pool"
COMMANDS = "--borrow-command", f"{POOL} borrow free", "--release-command", f"{POOL} release away"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="sshd, slurmd and network namespaces need root")


def offer(ferry, *hosts):
    with (ferry.directory / "free").open("a") as file:
        file.write("".join(host + "\n" for host in hosts))
    ferry.give(ferry.directory / "free")


def released(ferry):
    path = ferry.directory / "away"
    return path.read_text().split() if path.exists() else []


def placement(job):
    return [rank["node"] for rank in job.status()["ranks"]]


def names(job):
    return sorted(node["name"] for node in job.status()["nodes"])


def test_each_drain_borrows_a_machine_and_the_job_never_grows(ferry):
    offer(ferry, "ada", "bob", "cy", "local1")
    job = ferry.start("-n", 4, "--local", 2, *COMMANDS, CHATTER).wait_running()
    assert names(job) == ["local0", "local1"]
    machines = ["local0", "local1"]
    for index, new in (1, "ada"), (0, "bob"), (1, "cy"), (0, "local1"):
        old, machines[index] = machines[index], new
        pid = job.node(old)["pid"]
        drain = job.ferry("drain", old).ok()
        assert "waits for a borrowed machine" in drain.stderr
        assert drain.stdout.count(f"moved from {old} to {new}:") == 2
        assert placement(job) == [machines[0]] * 2 + [machines[1]] * 2
        job.wait_for(lambda old=old: released(ferry)[-1:] == [old], f"{old} to be released")
        wait_until(lambda pid=pid: not is_alive(pid), f"the agent of {old} to exit")
        assert names(job) == sorted(machines)
    expect_all_chatter(finish_chatter(ferry, job).stdout, 4)
    assert released(ferry) == ["local1", "local0", "ada", "bob"]


def test_one_command_drains_every_node_that_it_knows(ferry):
    offer(ferry, "ada", "bob")
    job = ferry.start("-n", 2, "--local", 2, *COMMANDS, CHATTER).wait_running()
    moves = job.ferry("drain", "--json", "local0", "local1").ok().json()["moves"]
    assert sorted(move["to"] for move in moves if move["outcome"] == "committed") == ["ada", "bob"]
    job.wait_for(lambda: names(job) == ["ada", "bob"], "both nodes to be given back")
    job.wait_for(lambda: "local0 has left job chatter\n" in job.ferry("drain", "--dry-run", "local0").stderr,
                 "the command to know of that")
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_without_a_machine_the_job_says_so_and_keeps_asking(ferry):
    offer(ferry)
    job = ferry.start("-n", 2, "--local", 2, *COMMANDS, CHATTER).wait_running()
    drain = ferry.spawn(FERRY, "drain", "local1")
    job.wait_for(lambda: "no machine has come in place of local1" in job.stderr, "the launcher to say so")
    assert "lists no free host" in job.stderr and drain.is_running() and released(ferry) == []
    offer(ferry, "local0", "ada")  # the first is the job's own
    drain.wait().ok()
    job.wait_for(lambda: released(ferry) == ["local1"], "local1 alone to be released")
    assert placement(job) == ["local0", "ada"]
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_before_a_deadline_ranks_crowd_and_later_spread_out(ferry):
    offer(ferry)
    job = ferry.start("-n", 2, "--local", 2, *COMMANDS, CHATTER).wait_running()
    job.ferry("drain", "--deadline", 12, "local1").ok()
    assert placement(job) == ["local0", "local0"]
    job.wait_for(lambda: released(ferry) == ["local1"], "local1 to be released")
    offer(ferry, "ada")
    job.wait_for(lambda: placement(job) == ["local0", "ada"], "the ranks to spread out")
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_a_roll_neither_borrows_nor_gives_its_nodes_up(ferry):
    offer(ferry, "ada")
    job = ferry.start("-n", 2, "--local", 3, "--spares", 1, *COMMANDS, CHATTER).wait_running()
    job.ferry("roll", "--no-reboot", "--grace", 3, "--exec", "true", "local0").ok()
    assert names(job) == ["local0", "local1", "local2"] and released(ferry) == []
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_one_command_replaces_more_nodes_than_the_pool_has(ferry):
    offer(ferry, "ada", "bob", "cy")
    commands = "--borrow-command", f"{POOL} borrow free", "--release-command", f"{POOL} release free"
    job = ferry.start("-n", 8, "--local", 8, *commands, CHATTER).wait_running()
    before = placement(job)
    job.ferry("drain", *before).ok()
    after = placement(job)
    assert len(set(after)) == 8 and all(old != new for old, new in zip(before, after, strict=True))
    expect_all_chatter(finish_chatter(ferry, job).stdout, 8)


def watches_of(launcher):
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
    return wait_until(lambda: [int(pid) for pid in children.read_text().split()
                               if b"\0watch\0" in Path(f"/proc/{pid}/cmdline").read_bytes()], "the watch")


def test_a_watch_that_dies_runs_again(ferry):
    offer(ferry, "ada")
    job = ferry.start("-n", 2, "--local", 2, *COMMANDS, CHATTER).wait_running()
    send_signal(watches_of(job), signal.SIGKILL)
    job.ferry("drain", "local1").ok()
    assert placement(job) == ["local0", "ada"] and "has died, and runs again" in job.stderr
    expect_all_chatter(finish_chatter(ferry, job).stdout, 2)


def test_the_watch_of_an_attached_launcher_runs_again_too(ferry):
    offer(ferry, "ada")
    first = ferry.start("-n", 2, "--local", 2, *COMMANDS, CHATTER).wait_running()
    send_signal([first.pid, *watches_of(first)], signal.SIGKILL)
    job = ferry.start(subcommand="attach")
    send_signal(watches_of(job), signal.SIGKILL)
    job.wait_for(lambda: "has died, and runs again" in job.stderr, "the launcher to notice")
    job.ferry("drain", "local1", timeout=120).ok()
    assert placement(job) == ["local0", "ada"]
    finish_chatter(ferry, job)


def test_the_commands_are_refused_where_they_cannot_work(ferry):
    assert "needs --borrow-command" in ferry.run("--release-command", "true", "true").stderr
    refused = ferry.run("--native", "--borrow-command", "true", "true")
    assert refused.status == 2 and "--borrow-command cannot go with --native" in refused.stderr


@needs_root
@pytest.mark.privileged
def test_all_nodes_get_their_notice_at_once_and_lose_power(ferry):
    hosts = ferry.own(SshHosts(ferry, 6))
    scratch = ferry.make_directory(ferry.root / "scratch")
    for name in hosts.names:
        hosts.network.make_private(name, scratch)
    old, new = hosts.names[:3], hosts.names[3:]
    offer(ferry, *new)
    rank = f"echo before $FERRY_RANK >{scratch}/$FERRY_RANK; {CHATTER}; echo after >>{scratch}/$FERRY_RANK"
    job = hosts.start("--host", ",".join(old), "-n", 6, "--notice", 120, "--local-dir", scratch, *COMMANDS,
                      "sh", "-c", rank).wait_running()
    send_signal([job.node(name)["pid"] for name in old], signal.SIGTERM)
    job.wait_for(lambda: sorted(released(ferry)) == old, "all first nodes to be released", timeout=120)
    for name in old:
        hosts.power_off(name)
    where = placement(job)
    assert names(job) == new and sorted(where) == sorted(2 * new)
    (ferry.directory / "stop").touch()
    expect_all_chatter(job.wait().ok().stdout, 6)
    for number, name in enumerate(where):
        assert hosts.network.hosts[name].shell(f"cat {scratch}/{number}") == f"before {number}\nafter\n"


RUN = f"ferry run --assume-no-kill --hand-back --rejoin auto {CHATTER}"


def submit(user, nodes, commands, *options):
    user.write("job", f"#!/bin/bash\n{commands}\n")
    job = user.command("sbatch", "--parsable", "--no-kill", "-w", nodes, "-o", "out", "-e", "err", *options,
                       "job").ok().stdout.strip()
    wait_until(user.hosts_of_ranks, "the job to run")
    return job


def finish(site, user, job):
    (user.home / "stop").touch()
    assert wait_until(lambda: site.outcome_of(job), "the job's end") == "COMPLETED 0:0", user.read("err")


@needs_root
@pytest.mark.privileged
def test_slurm_lends_a_node_on_the_same_terms_and_later_runs_use_it(ferry):
    site = ferry.own(SharedSite(ferry, 3, hardware="Sockets=1 CoresPerSocket=2 ThreadsPerCore=2"))
    (user,) = site.users
    stage = "ferry srun sh -c 'echo $SLURM_PROCID >$SCRATCH/$SLURM_PROCID'"
    fetch = "ferry srun sh -c 'echo $(cat $SCRATCH/$SLURM_PROCID) $SLURMD_NODENAME' | sort >fetched"
    job = submit(user, "n[0-1]", f"set -e; {stage}; {RUN}; {fetch}", "--ntasks-per-node=2", "--threads-per-core=1")
    wait_until(lambda: "3 line" in user.read("out") and user.hosts_of_ranks(), "the model to run")
    cpus = site.command("sinfo", "-hp", "all", "-n", "n1", "-o", "%C").stdout
    site.set_state("n1", "DRAIN")
    wait_until(lambda: site.state_of("n1") == "drained", "n1 to be free")
    assert user.hosts_of_ranks() == ["n0", "n0", "n2", "n2"]
    assert site.command("sinfo", "-hp", "all", "-n", "n2", "-o", "%C").stdout == cpus
    site.power_off("n1")
    finish(site, user, job)
    assert user.read("fetched") == "0 n0\n1 n0\n2 n2\n3 n2\n"
    wait_until(lambda: not site.jobs(), "no allocation to be left")


@needs_root
@pytest.mark.privileged
def test_a_node_is_handed_back_though_its_ranks_write_all_the_time(ferry):
    """Neither their last writes nor the early copies count as files that only the node has."""
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    write = "cd $SCRATCH; until [ -e $HOME/stop ]; do echo $((n += 1)) >>log; echo >$FERRY_RANK.$n; sleep 0.05; done"
    job = submit(user, "n[0-1]", RUN.replace(str(CHATTER), f"bash -c '({write}) & {CHATTER}; wait'"),
                 "--ntasks-per-node=2")
    wait_until(lambda: "3 line" in user.read("out"), "the model to run")
    site.set_state("n1", "DRAIN")
    wait_until(lambda: site.state_of("n1") == "drained", "n1 to be free")
    finish(site, user, job)


@needs_root
@pytest.mark.privileged
def test_a_slow_request_for_a_node_holds_up_no_other_drain(ferry):
    site = ferry.own(SharedSite(ferry, 5))
    (user,) = site.users
    user.command("mkdir", "slow").ok()
    user.write("slow/sbatch", "#!/bin/sh\necho $$ >$HOME/request; exec sleep 1000\n")
    job = submit(user, "n[0-4]", f"PATH=$HOME/slow:$PATH; {RUN}", "--ntasks-per-node=1")

    def is_drained_during_one_request(node):
        """ferry gives a request up after 20 s, so on a busy machine this may need another try."""
        request = wait_until(lambda: (pid := user.read("request").strip()) and is_alive(int(pid)) and int(pid),
                             "a request")
        site.set_state(node, "DRAIN")
        wait_until(lambda: f"Slurm wants {node} back" in user.read("err"), f"the drain of {node}")
        return is_alive(request)

    site.set_state("n1", "DRAIN")
    assert any(map(is_drained_during_one_request, ["n2", "n3", "n4"]))
    finish(site, user, job)


@needs_root
@pytest.mark.privileged
def test_two_jobs_race_for_one_free_node(ferry):
    site = ferry.own(SharedSite(ferry, 5, users=2))
    jobs = [submit(user, nodes, RUN, "--ntasks-per-node=2")
            for user, nodes in zip(site.users, ["n[0-1]", "n[2-3]"], strict=True)]
    site.set_state("n1,n3", "DRAIN")
    (freed,) = wait_until(lambda: [node for node in ("n1", "n3") if site.state_of(node) == "drained"], "a winner")
    loser, kept = (site.users[1], "n3") if freed == "n1" else (site.users[0], "n1")
    wait_until(lambda: f"no machine has come in place of {kept}" in loser.read("err"), "the other job to say so")
    site.set_state(freed, "RESUME")
    wait_until(lambda: site.state_of(kept) == "drained", f"{kept} to be free")
    assert loser.hosts_of_ranks()[2:] == [freed, freed]
    for user, job in zip(site.users, jobs, strict=True):
        finish(site, user, job)
        expect_all_chatter(user.read("out"), 4)
    wait_until(lambda: not site.jobs(), "no allocation to be left")
