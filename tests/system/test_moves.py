"""Ranks of the two examples move in every awkward way, and the result stays the same."""

import concurrent.futures
import os
import random
import resource
import signal
import time
from pathlib import Path

import pytest

from harness import HoldPoints, Trial, is_alive, wait_until
from harness.processes import family_of, send_signal

BOTH_EXAMPLES = pytest.mark.parametrize("name, settings", [
    ("traffic", ["--all-print", "--wildcard", "--busy-ranks", 1, "--busy-factor", 3]),
    ("ocean", ["--grid", 48]),
], ids=["traffic", "ocean"])


def outcomes(command):
    return [move["outcome"] for move in command.json()["moves"]]


@BOTH_EXAMPLES
def test_every_rank_moves_many_times(ferry, name, settings):
    trial = Trial(ferry, "-n 4 --local 3", name, settings)
    where = trial.placement()
    for epoch in range(1, 7):
        for rank in range(4):
            origin, where[rank] = where[rank], f"local{(int(where[rank][-1]) + 1) % 3}"
            [move] = trial.job.move([rank], where[rank])["moves"]
            assert (move["rank"], move["from"], move["to"], move["epoch"], move["outcome"]) == (
                rank, origin, where[rank], epoch, "committed")
    assert trial.placement() == where
    trial.finish()


@BOTH_EXAMPLES
def test_neighbours_swap_nodes_while_both_are_frozen(ferry, name, settings):
    trial = Trial(ferry, "-n 2 --local 2", name, settings)
    for turn in range(4):
        trial.holds.arm("source.copy")
        first = trial.begin("move", 0, "--to", f"local{1 - turn % 2}")
        trial.holds.wait("source.copy")
        trial.job.move([1], f"local{turn % 2}")
        trial.holds.release("source.copy")
        first.wait().ok()
        trial.wait_for_progress()
    trial.finish()


@BOTH_EXAMPLES
def test_all_ranks_move_at_once(ferry, name, settings):
    trial = Trial(ferry, "-n 6 --local 3", name, settings)
    for turn in range(1, 6):
        commands = [trial.begin("move", 2 * pair, 2 * pair + 1, "--to", f"local{(pair + turn) % 3}")
                    for pair in range(3)]
        assert [outcomes(command.wait().ok()) for command in commands] == [["committed"] * 2] * 3
    trial.finish()


@pytest.mark.parametrize("settings", [
    ["--reduce-every", 1, "--reduce-size", "2M", "--neighbours", 2],
    ["--large", "8M"],
], ids=["reduction", "large message"])
def test_ranks_move_in_the_middle_of(ferry, settings):
    """With no pacing and next to no state, the ranks spend their time in those calls."""
    trial = Trial(ferry, "-n 3 --local 3", settings=["--state", "4K", *settings], timing=[])
    for turn in range(1, 11):
        trial.job.move([0, 1], f"local{turn % 3}")
    trial.finish()


def test_control_messages_grow_with_active_channels_only(ferry):
    trial = Trial(ferry, "-n 24 --local 7 --spares 1", timing=["--rate", 100],
                  settings=["--alltoall", "--neighbours", 2])
    nodes = iter(["local6", "local1"] * 1000)

    def moves_with_few_channels():
        [move] = trial.job.move([5], next(nodes))["moves"]
        assert 0 < move["control_messages"] <= 4 * move["channels"] + 32
        time.sleep(0.5)
        return 2 <= move["channels"] <= 8  # of 23: its neighbours, and the reduction's
    wait_until(moves_with_few_channels, "the channels of the MPI_Alltoall to go idle")
    trial.finish()


def test_nothing_is_lost_while_a_rank_is_frozen_for_four_seconds(ferry):
    trial = Trial(ferry, "-n 3 --local 3 --spares 1", timing=["--rate", "20K"],
                  settings=["--sinks", 1, "--window", 64, "--state", "4K", "--max-size", 256,
                            "--messages", 20])
    trial.holds.arm("source.copy")
    command = trial.begin("move", 2, "--to", "local2")
    trial.holds.wait("source.copy")
    time.sleep(4)
    trial.holds.release("source.copy")
    assert outcomes(command.wait().ok()) == ["committed"]
    trial.finish()


def test_drain_does_not_wait_for_a_rank_or_a_peer_that_computes(ferry):
    silent = ferry.directory / "silent"
    trial = Trial(ferry, "-n 2 --local 4 --spares 2",
                  timing=["--rate", "3K", "--silent-while", silent, "--silent-rank", 1])
    silent.touch()
    trial.job.wait_for(lambda: "rank 1" in trial.job.stderr, "rank 1 to stop calling MPI")
    trial.job.drain("local0")
    trial.job.drain("local1")
    silent.unlink()
    trial.wait_for_progress()
    trial.finish()


def resources(pid):
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return {"kibibytes": int(status["RssAnon"].split()[0]), "threads": int(status["Threads"]),
            "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
            "mappings": Path(f"/proc/{pid}/maps").read_text().count("\n")}


def test_a_thousand_moves_leave_memory_and_descriptors_flat(ferry):
    trial = Trial(ferry, "-n 5 --local 3 --spares 1", settings=["--state", "64K"],
                  timing=["--rate", 600])

    def move(rounds):
        for turn in range(rounds):
            assert len(trial.job.move([0, 1, 2, 3], f"local{1 + turn % 2}")["moves"]) >= 3
        trial.wait_for_progress()

    def measure():
        status = trial.job.status()
        return [resources(each["pid"]) for each in status["nodes"] + status["ranks"]]

    def growth():
        grown = [(what, early[what], late[what]) for early, late in zip(before, measure())
                 for what in slack if late[what] > early[what] + slack[what]]
        print(grown)
        return {what for what, _, _ in grown}

    slack = {"kibibytes": 4096, "threads": 2, "descriptors": 6, "mappings": 40}
    move(50)
    before = measure()
    move(202)
    assert sum(rank["epoch"] for rank in trial.job.status()["ranks"]) >= 1000
    assert growth() <= {"kibibytes"}  # An agent trims its heap just after a move.
    wait_until(lambda: not growth(), "the agents to give back what the last move has used", 10)
    trial.finish()


@pytest.mark.parametrize("point", ["source.copy", "destination.request", "destination.resume"])
def test_signal_for_a_frozen_rank_reaches_it_at_its_destination(ferry, point):
    trial = Trial(ferry, "-n 1 --local 2 --spares 1", settings=["--neighbours", 0],
                  timing=["--compute", 0.001])
    trial.holds.arm(point)
    trial.begin("move", 0, "--to", "local1")
    trial.holds.wait(point)
    os.kill(trial.job.pid, signal.SIGUSR2)
    trial.job.status()  # by which time the agents have heard of it
    trial.holds.release(point)
    run = trial.job.wait()
    assert run.status == 128 + signal.SIGUSR2 and "local1" in run.stderr


def test_commands_that_get_in_each_others_way(ferry):
    """Operators who do not talk to each other. Commands may fail, but none hangs or does harm."""
    trial = Trial(ferry, "-n 6 --local 5 --spares 2 --slots 3", settings=["--all-print"])

    def operate(seed):
        choose = random.Random(seed)
        for _ in range(int(os.environ.get("FERRY_TEST_ROUNDS", 10))):
            node = f"local{choose.randrange(5)}"
            hurry = ["--timeout", choose.choice([0.02, 0.04, 0.06, 30])]
            if choose.random() < 0.7:
                yield trial.job.ferry("move", *choose.sample(range(6), 2), "--to", node, *hurry)
            else:
                yield trial.job.ferry("drain", node, *hurry)
                yield trial.job.ferry("undrain", node).ok()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        commands = [each for run in pool.map(list, map(operate, range(4))) for each in run]
    assert {command.status for command in commands} == {0, 1}
    assert all(len(node["ranks"]) <= 3 for node in trial.job.status()["nodes"])
    trial.job.drain(trial.job.rank(0)["node"])
    trial.finish()


def test_stopped_rank_stays_and_moves_once_it_is_continued(ferry):
    trial = Trial(ferry, "-n 2 --local 2")
    pid = trial.job.rank(0)["pid"]
    os.kill(pid, signal.SIGSTOP)
    refused = trial.job.ferry("move", 0, "--to", "local1", "--json")
    assert refused.status == 1 and "stopped" in refused.json()["moves"][0]["reason"]
    os.kill(pid, signal.SIGCONT)
    trial.job.move([0], "local1")
    assert not is_alive(pid)
    trial.finish()


@pytest.mark.parametrize("point", ["source.flush", "source.copy", "destination.commit",
                                   "destination.request"])
def test_rank_resumes_when_its_destination_dies_at(ferry, point):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    before = trial.job.rank(0)
    trial.holds.arm(point)
    command = trial.begin("move", 0, "--to", "local2")
    trial.holds.wait(point)
    trial.job.kill_node("local2")
    trial.holds.release(point)
    failed = command.wait()
    assert (failed.status, outcomes(failed)) == (1, ["aborted"])
    assert trial.job.rank(0) == before
    trial.wait_for_progress()
    trial.finish()


@pytest.mark.parametrize("point", ["destination.copy", "destination.request"])
def test_destination_that_wakes_long_after_the_abort_does_nothing(ferry, point):
    trial = Trial(ferry, "-n 2 --local 2 --spares 1", "ocean", ["--grid", 48])
    agent = trial.job.node("local1")["pid"]
    at_rest = family_of(agent)
    trial.holds.arm(point)
    trial.holds.arm("source.copy")
    command = trial.begin("move", 0, "--to", "local1")
    assert trial.holds.wait("source.copy")["witness"] == "the launcher"
    trial.holds.release("source.copy")
    trial.holds.wait(point)
    paused = family_of(agent)
    send_signal(paused, signal.SIGSTOP)
    assert outcomes(command.wait()) == ["aborted"]
    trial.wait_for_progress()
    trial.holds.release(point)
    send_signal(paused, signal.SIGCONT)
    wait_until(lambda: family_of(agent) == at_rest, "the second copy to be discarded")
    assert trial.placement() == ["local0"] * 2
    trial.job.move([0], "local1")
    trial.finish()


def test_move_waits_for_a_destination_that_gets_no_core_for_a_while(ferry):
    trial = Trial(ferry, "-n 2 --local 2 --spares 1", "ocean", ["--grid", 48])
    agent = [trial.job.node("local1")["pid"]]
    trial.holds.arm("source.prepare")
    command = trial.begin("move", 0, "--to", "local1")
    trial.holds.wait("source.prepare")
    send_signal(agent, signal.SIGSTOP)
    trial.holds.release("source.prepare")
    time.sleep(3.5)  # longer than a machine that is gone would be waited for
    send_signal(agent, signal.SIGCONT)
    assert outcomes(command.wait()) == ["committed"]
    trial.finish()


def test_move_completes_when_its_source_dies_after_consenting(ferry):
    trial = Trial(ferry, "-n 3 --local 4 --spares 1")
    trial.holds.arm("destination.request")
    command = trial.begin("move", 1, "--to", "local3")
    trial.holds.wait("destination.request")
    trial.job.kill_node("local1")
    trial.holds.release("destination.request")
    command.wait()
    trial.wait_for_progress()
    assert trial.job.rank(1)["node"] == "local3"
    trial.finish()


@pytest.mark.parametrize("point, victim, phase", [
    ("source.copy", "local1", "copy"),
    ("destination.resume", "local2", "commit"),
])
def test_job_stops_with_a_clear_error_when_the_rank_is_lost(ferry, point, victim, phase):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1 --node-timeout 5")
    trial.holds.arm(point)
    command = trial.begin("move", 1, "--to", "local2")
    trial.holds.wait(point)
    trial.job.kill_node(victim)
    run = trial.job.wait()
    assert run.status == 125 and all(word in run.stderr for word in (victim, "rank 1", phase))
    assert command.wait().status == 1


def on_hosts(ferry, cluster, layout):
    """The ocean model on four hosts. Its rank 0 holds a lock on the history file."""
    holds = HoldPoints(ferry)
    hosts = cluster(4, agent_env=holds.environment)
    return hosts, Trial(ferry, layout, "ocean", ["--grid", 48], start=hosts.start, holds=holds)


def test_move_completes_when_source_and_destination_are_cut_apart_in_the_vote(ferry, cluster):
    hosts, trial = on_hosts(ferry, cluster, "-n 3 --spares 1")
    trial.job.move([0], "host1")
    trial.job.move([1], "host0")
    trial.holds.arm("destination.request")
    command = trial.begin("drain", "host1", "--to", "host3")
    trial.holds.wait("destination.request")
    hosts.network.cut(["host1", "host3"], ["host1", "host3"])
    trial.holds.release("destination.request")
    assert outcomes(command.wait().ok()) == ["committed"]
    hosts.power_off("host1")
    trial.wait_for_progress()
    trial.finish()


def test_job_stops_when_a_cut_off_source_keeps_the_ranks_lock(ferry, cluster):
    hosts, trial = on_hosts(ferry, cluster, "-n 3 --spares 1 --node-timeout 5")
    trial.holds.arm("destination.resume")
    trial.begin("move", 0, "--to", "host3", "--timeout", 10)
    trial.holds.wait("destination.resume")
    hosts.network.isolate("host0")
    trial.holds.release("destination.resume")
    run = trial.job.wait()
    assert run.status == 125 and "host0" in run.stderr and "rank 0" in run.stderr


def test_restarted_destination_has_no_part_in_the_old_move(ferry, cluster):
    hosts, trial = on_hosts(ferry, cluster, "-n 3 --spares 1")
    trial.holds.arm("source.commit")
    command = trial.begin("move", 0, "--to", "host3")
    trial.holds.wait("source.commit")
    first = trial.job.node("host3")["pid"]
    hosts.restart("host3")
    wait_until(lambda: trial.job.node("host3")["pid"] not in (first, None), "host3 to rejoin")
    trial.holds.release("source.commit")
    assert outcomes(command.wait()) == ["aborted"]
    trial.job.move([0], "host3")
    trial.finish()


def test_node_with_too_little_memory_is_refused_or_passed_over(ferry, cluster):
    hosts, trial = on_hosts(ferry, cluster, "-n 2 --spares 2")
    (ferry.directory / "meminfo").write_text("MemAvailable: 100 kB\n")
    hosts.network.hosts["host2"].shell(f"mount --bind {ferry.directory}/meminfo /proc/meminfo")
    refused = trial.job.ferry("drain", "host1", "--to", "host2", "--json")
    assert outcomes(refused) == ["refused"] and "too little memory" in refused.stderr
    assert [move["to"] for move in trial.job.drain("host1")["moves"]] == ["host3"]
    trial.finish()


@pytest.mark.parametrize("point", ["source.prepare", "source.freeze", "source.copy", "source.resume",
                                   "destination.prepare", "destination.copy"])
def test_an_agent_that_can_start_no_thread_keeps_its_ranks(ferry, point):
    if os.geteuid() == 0 and not ferry.unprivileged:
        pytest.skip("no limit on threads binds root")
    trial = Trial(ferry, "-n 4 --local 2")
    agent = trial.job.node("local0" if point.startswith("source") else "local1")["pid"]
    trial.holds.arm(point)
    command = trial.begin("move", 0, "--to", "local1")
    trial.holds.wait(point)
    ferry.execute("prlimit", f"--pid={agent}", "--nproc=1:").ok()
    trial.holds.release(point)
    first = command.wait()
    assert first.status == (0 if point == "source.resume" else 1), first.stderr
    trial.wait_for_progress()
    ferry.execute("prlimit", f"--pid={agent}", f"--nproc={resource.getrlimit(resource.RLIMIT_NPROC)[0]}:").ok()
    trial.job.move([0], "local1")
    trial.finish()
