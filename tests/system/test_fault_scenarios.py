"""Faults with more to their story than the matrix's one blow at one moment."""

import signal
import time
from pathlib import Path

import pytest

from faults.scene import LIGHT_TRAFFIC
from harness import wait_until
from harness.processes import is_alive, replay_mappings_of, send_signal

# Rank 1 leaves host1. Its first destination is host3, its witness host2, and host4 is in reserve.
LAYOUT = 5, "-n 2 --spares 3"
DRAIN = "drain", "host1", "--to", "host3,host4"
LONG_TIMEOUT, SHORT_TIMEOUT = 60, 5  # node timeouts


def attempts(command):
    return [(move["to"], move["outcome"]) for move in command.wait().ok().json()["moves"]]


def finish_without(scene, *names):
    for name in names:
        scene.nodes.power_off(name)
    scene.trial.wait_for_progress()
    scene.finish()


def check_second_choice(scene, drain, reason):
    assert attempts(drain) == [("host3", "aborted"), ("host4", "committed")]
    assert reason in drain.wait().json()["moves"][0]["reason"]
    finish_without(scene, "host1")


@pytest.mark.parametrize("point, senders, receivers", [
    ("source.commit", ["host1"], ["host3"]),
    ("destination.request", ["host3"], ["host1", "host2"]),
    ("source.grant", ["host1"], ["host3"]),
    ("destination.resume", ["host3"], ["host1"]),
    ("destination.resume", ["host3"], ["host1", "host2"]),
    ("destination.running", ["host3"], ["host1", "host2"]),
], ids=["consent", "request", "grant", "commit", "commit and outcome report", "confirmation"])
def test_a_message_of_the_vote_is_lost_for_good(stage, point, senders, receivers):
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    drain, _ = scene.hold_at(point, *DRAIN)
    scene.network.cut(senders, receivers)
    scene.holds.release(point)
    drain.wait().ok()
    finish_without(scene, "host1")


@pytest.mark.parametrize("fault", ["pause", "isolate"])
@pytest.mark.parametrize("point, victim",
                         [("source.copy", "host1"), ("destination.resume", "host3")])
def test_a_node_returns_to_a_move_after_the_job_was_stopped(stage, point, victim, fault):
    scene = stage(*LAYOUT, SHORT_TIMEOUT)
    scene.hold_at(point, *DRAIN)
    scene.nodes.pause(victim) if fault == "pause" else scene.network.isolate(victim)
    scene.holds.release(point)
    scene.job.wait()
    scene.mend(victim)
    scene.check_stop(victim, 1, "prepare")
    wait_until(lambda: scene.nodes.start("-n", 5, "true").wait().status == 0, "all to be free")


def test_a_source_wakes_after_its_rank_has_moved_on_again(stage):
    scene = stage(*LAYOUT, SHORT_TIMEOUT)
    scene.hold_at("destination.request", *DRAIN)
    scene.nodes.pause("host1")
    scene.holds.release("destination.request")
    scene.outlast_node_timeout(time.monotonic() + 3 * SHORT_TIMEOUT)  # the others forget the move
    scene.command("move", 1, "--to", "host4").ok()
    scene.mend("host1")
    wait_until(lambda: scene.network.processes("host1") == [scene.nodes.agents["host1"].pid],
               "the old copy to be discarded")
    finish_without(scene)


@pytest.mark.parametrize("fault, timeouts, attended", [
    ("pause", 5, True), ("isolate", 1.6, True), ("isolate", 5, True), ("isolate", 2.3, False)])
@pytest.mark.parametrize("point, victim",
                         [("destination.request", "host1"), ("source.copy", "host3")])
def test_a_party_returns_long_after_the_job_has_gone_on_without_it(stage, point, victim, fault,
                                                                   timeouts, attended):
    """Alone, it may have concluded that the job is lost. That must not become true on its return."""
    scene = stage(*LAYOUT, SHORT_TIMEOUT)
    if not attended:
        scene.job.process.kill()
        time.sleep(SHORT_TIMEOUT)
    scene.hold_at(point, *DRAIN)
    scene.nodes.pause(victim) if fault == "pause" else scene.network.isolate(victim)
    scene.holds.release(point)
    time.sleep(timeouts * SHORT_TIMEOUT)
    scene.mend(victim)
    wait_until(lambda: scene.network.processes(victim) == [scene.nodes.agents[victim].pid],
               "the spare copy to be discarded")
    if not attended:
        time.sleep(SHORT_TIMEOUT)
        scene.trial.attach()
    scene.outlast_node_timeout(time.monotonic())
    finish_without(scene)


# For each phase: the share of the state that is rewritten, the hold point before it, and the method.
COPIES = {"pre-copy": (0.001, "source.pre-copy", "pre-copy"), "copy": (1, "source.flush", "pre-copy"),
          "snapshot": (1, "source.snapshot", "replay")}
either_copy = pytest.mark.parametrize("phase", COPIES)


def in_mid_copy(stage, phase):
    """A copy that takes seconds, of which the destination has a part. Clean pages go ahead.

    The method is given because the planner may choose a twin, and then nothing is left for the copy."""
    rewritten, point, method = COPIES[phase]
    scene = stage(*LAYOUT, LONG_TIMEOUT, [*LIGHT_TRAFFIC, "--state", "40M", "--rewrite", rewritten])
    drain, _ = scene.hold_at(point, *DRAIN, "--bandwidth", "10MB/s", "--method", method)
    enough = 4e6 + scene.network.bytes_received("host3")
    scene.holds.release(point)
    wait_until(lambda: scene.network.bytes_received("host3") > enough, "the copy to begin")
    return scene, drain


def kill_restore_target(scene):
    agent = scene.nodes.agents["host3"].pid
    restore_target = max(set(scene.network.processes("host3")) - {agent},
                   key=lambda pid: int(open(f"/proc/{pid}/statm").read().split()[0]))
    send_signal([restore_target], signal.SIGKILL)
    return restore_target


@either_copy
def test_the_destination_runs_out_of_memory_in_mid_copy(stage, phase):
    """As the kernel does then, it kills the restore_target."""
    scene, drain = in_mid_copy(stage, phase)
    kill_restore_target(scene)
    check_second_choice(scene, drain, "host3")


def test_the_destination_runs_out_of_memory_while_a_twin_runs(stage):
    """The kernel then kills the twin and the restore target, because they share their memory."""
    scene = stage(*LAYOUT, LONG_TIMEOUT, [*LIGHT_TRAFFIC, "--state", "40M", "--rewrite", 1])
    drain, _ = scene.hold_at("source.twin-running", *DRAIN)
    guests = set(scene.network.processes("host3")) - {scene.nodes.agents["host3"].pid}
    sharers = [pid for pid in guests if replay_mappings_of(pid)]
    assert len(sharers) == 2
    send_signal(sharers, signal.SIGKILL)
    scene.holds.release("source.twin-running")
    check_second_choice(scene, drain, "host3")


def test_the_kernel_would_kill_the_restore_target_and_not_a_rank_that_is_there(stage):
    def badness(pid, name="oom_score"):
        return int(Path(f"/proc/{pid}/{name}").read_text())

    scene = stage(*LAYOUT, LONG_TIMEOUT, [*LIGHT_TRAFFIC, "--state", "100M"])
    resident = scene.status()["ranks"][0]["pid"]
    usual = badness(resident, "oom_score_adj")
    before = set(scene.network.processes("host0"))
    move, _ = scene.hold_at("destination.copy", "move", 1, "--to", "host0")
    restore_targets = set(scene.network.processes("host0")) - before
    worst = max(restore_targets, key=badness)
    assert badness(worst) > max(map(badness, before))
    scene.holds.release("destination.copy")
    move.wait().ok()
    assert (scene.status()["ranks"][1]["pid"], badness(worst, "oom_score_adj")) == (worst, usual)
    finish_without(scene, "host1")


@pytest.mark.parametrize("point", ["destination.commit", "destination.request"])
def test_a_restore_target_that_is_killed_before_the_grant_costs_only_the_move(stage, point):
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    drain, _ = scene.hold_at(point, *DRAIN)
    restore_target = kill_restore_target(scene)
    wait_until(lambda: not is_alive(restore_target), "the restore_target to die")
    scene.holds.release(point)
    check_second_choice(scene, drain, "killed")


def test_a_restore_target_that_is_killed_after_the_grant_costs_only_the_move(stage):
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    drain, _ = scene.hold_at("destination.resume", *DRAIN)
    restore_target = kill_restore_target(scene)
    wait_until(lambda: not is_alive(restore_target), "the restore_target to die")
    scene.holds.release("destination.resume")
    check_second_choice(scene, drain, "killed")


def test_limit_a_destination_that_dies_within_the_commit_stops_the_job(stage):
    """Nobody can know whether the rank has run there, so its old copy must not."""
    scene = stage(*LAYOUT, SHORT_TIMEOUT)
    scene.hold_at("destination.resume", *DRAIN)
    scene.nodes.power_off("host3")
    run = scene.job.wait()
    assert run.status == 125 and "host3" in run.stderr, run.stderr
    scene.check_wreck()


@pytest.mark.parametrize("options, reason", [([], "hard limit on virtual memory"),
                                             (["--accept", "limits"], "Cannot allocate memory")])
def test_the_restore_target_meets_a_limit_on_its_memory(stage, options, reason):
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    drain, _ = scene.hold_at("destination.copy", *DRAIN, *options)
    for pid in set(scene.network.processes("host3")) - {scene.nodes.agents["host3"].pid}:
        scene.ferry.execute("prlimit", f"--pid={pid}", "--as=8000000").ok()
    scene.holds.release("destination.copy")
    check_second_choice(scene, drain, reason)


def test_the_destinations_agent_can_get_no_more_memory(stage):
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    drain, _ = scene.hold_at("destination.copy", *DRAIN)
    scene.ferry.execute("prlimit", f"--pid={scene.nodes.agents['host3'].pid}", "--data=1").ok()
    scene.holds.release("destination.copy")
    drain.wait().ok()
    finish_without(scene, "host1")


@either_copy
def test_a_bit_of_the_image_flips_on_its_way(stage, phase):
    scene, drain = in_mid_copy(stage, phase)
    scene.network.flip_bits("host1", "host3")
    check_second_choice(scene, drain, "")


def with_a_local_file(ferry, stage):
    """Rank 1 writes to a file on a disk that no two hosts share."""
    disk = ferry.make_directory(ferry.root / "disk")
    times = ["--step-times", disk / "times", "--timed-rank", 1]
    return stage(*LAYOUT, LONG_TIMEOUT, timing=times, private_directory=disk), disk


def test_the_destinations_disk_fills_up_in_mid_copy(ferry, stage):
    scene, disk = with_a_local_file(ferry, stage)
    scene.trial.wait_for_progress()
    drain, _ = scene.hold_at("source.copy", *DRAIN)
    scene.network.hosts["host1"].shell(f"head -c 4096 /dev/urandom >{disk}/late; chown --reference={ferry.root} {disk}/late")
    scene.network.hosts["host3"].shell(
        f"mount -o remount,size=4m {disk}; head -c 4M /dev/zero >{disk}/filler 2>/dev/null || true")
    scene.holds.release("source.copy")
    check_second_choice(scene, drain, "has room for 0")
    assert scene.network.hosts["host3"].shell(f"ls -A {disk}") == "filler\n"


@pytest.mark.parametrize("files", ["old files", "no files"])
@pytest.mark.parametrize("role", ["drained", "destination"])
def test_a_node_restarts_rejoins_and_takes_a_rank(ferry, stage, role, files):
    scene, disk = with_a_local_file(ferry, stage)
    name = "host1" if role == "drained" else "host3"
    drain, _ = scene.hold_at("destination.commit", *DRAIN)
    if role == "destination":
        scene.nodes.power_off(name)
    scene.holds.release("destination.commit")
    drain.wait().ok()
    scene.nodes.power_off(name)
    if files == "no files":
        for directory in (disk, ferry.home, ferry.temporary):
            scene.network.make_private(name, directory)
    scene.mend(name)
    scene.wait_for_spare(name)
    scene.command("move", 1, "--to", name).ok()
    finish_without(scene, *{"host1", "host2", "host3", "host4"} - {name})
    steps = scene.network.hosts[name].shell(f"cut -d' ' -f1 {disk}/times").split()
    assert list(map(int, steps)) == list(range(len(steps)))


@pytest.mark.parametrize("point, fault, outcome", [
    ("destination.request", lambda scene: scene.network.cut(["host0"], ["host1"]), "committed"),
    ("destination.request", lambda scene: scene.nodes.power_off("host1"), "aborted"),
    ("source.commit", lambda scene: scene.network.isolate("head"), "committed"),
], ids=["the nodes are parted", "the destination is lost", "the launcher is cut off"])
def test_the_launcher_is_the_witness_on_two_nodes(stage, point, fault, outcome):
    scene = stage(2, "-n 2 --spares 1", LONG_TIMEOUT)
    move, parties = scene.hold_at(point, "move", 1, "--to", "host1")
    assert parties["witness"] == "the launcher"
    fault(scene)
    scene.holds.release(point)
    if outcome == "committed":
        wait_until(lambda: scene.node_of(1) == "host1", "the rank to run at its destination")
        scene.network.heal()
    assert [each["outcome"] for each in move.wait().json()["moves"]] == [outcome]
    finish_without(scene)


def test_one_drain_outlasts_three_destinations(stage):
    scene = stage(6, "-n 2 --spares 4", LONG_TIMEOUT)
    drain, parties = scene.hold_at("source.copy", "drain", "host1")
    for fault in (scene.nodes.kill, scene.nodes.pause, scene.network.isolate):
        fault(parties["destination"])
        scene.holds.arm("source.flush")
        scene.holds.release("source.copy")
        scene.holds.wait("source.flush")
        scene.holds.arm("source.copy")
        scene.holds.release("source.flush")
        parties = scene.holds.wait("source.copy")
    scene.holds.release("source.copy")
    assert [outcome for _, outcome in attempts(drain)] == ["aborted"] * 3 + ["committed"]
    for name in scene.nodes.names:
        scene.mend(name)
    finish_without(scene, "host1")


@pytest.mark.parametrize("point", ["source.prepare", "source.copy"])
def test_a_drain_outlasts_its_own_node_being_cut_off(stage, point):
    """That is no fault of the only destination, which must get another chance."""
    scene = stage(3, "-n 2 --spares 1", LONG_TIMEOUT, slots=1)
    drain, _ = scene.hold_at(point, "drain", "host1")
    scene.network.isolate("host1")
    scene.holds.release(point)
    time.sleep(12)
    scene.network.heal()
    drain.wait().ok()
    finish_without(scene, "host1")


def test_commands_find_the_job_when_a_cut_off_spare_gives_it_up(stage):
    """The spare shares the user's home directory, and cleans up after a job that it thinks is over."""
    scene = stage(*LAYOUT, 3)
    scene.network.isolate("host4")
    until = time.monotonic() + 25
    while time.monotonic() < until:
        assert scene.status()["state"] == "running"
        time.sleep(0.5)
    scene.mend("host4")
    scene.wait_for_spare("host4")
    finish_without(scene)


def test_a_cut_off_destination_is_not_declared_drained(stage):
    """All that the others last heard from it is that it was empty."""
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    drain, _ = scene.hold_at("destination.resume", *DRAIN)
    scene.network.isolate("host3")
    scene.holds.release("destination.resume")
    assert scene.command("drain", "host3").status == 1
    scene.network.heal()
    drain.wait().ok()
    finish_without(scene, "host1")


@pytest.mark.parametrize("point, victim",
                         [("source.copy", "host0"), ("destination.resume", "host1")])
def test_a_job_stops_cleanly_when_no_rank_is_left_in_sight(stage, point, victim):
    scene = stage(3, "-n 1 --spares 2", SHORT_TIMEOUT, [*LIGHT_TRAFFIC, "--neighbours", 0],
                  timing=["--compute", 0.001])
    scene.hold_at(point, "drain", "host0", "--to", "host1")
    scene.status()
    scene.nodes.power_off(victim)
    scene.holds.release(point)
    scene.check_stop(victim, 0, "copy")
    scene.mend(victim)
    wait_until(lambda: scene.nodes.start("-n", 3, "true").wait().status == 0, "all to be free")


def test_attach_goes_on_to_another_node_when_the_first_fails_it(stage):
    """The first node answers the Ping, and the next connection to it is reset."""
    scene = stage(*LAYOUT, LONG_TIMEOUT)
    scene.job.process.kill()
    scene.network.hosts["head"].shell(
        "nft 'add table inet test; add chain inet test out { type filter hook output priority 0; };"
        f"add rule inet test out ip daddr {scene.network.addresses['host0']} tcp flags syn "
        "numgen inc mod 1000 == 1 reject with tcp reset'")
    scene.trial.attach()
    finish_without(scene)
