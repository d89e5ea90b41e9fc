"""`ferry drain`, `undrain` and `move`, as an operator uses them."""

import os
import pty
import signal
import time

import pytest

from harness import FERRY, HoldPoints, Trial, example, is_alive, program, wait_until
from harness.standing import StandingAgents


def ways(result, outcome="committed"):
    return sorted((move["rank"], move["to"]) for move in result["moves"]
                  if move["outcome"] == outcome)


def states(job):
    return [node["state"] for node in job.status()["nodes"]]


@pytest.mark.parametrize("name, settings", [
    ("traffic", ["--neighbours", 2, "--late-pairs", 3, "--all-print"]),
    ("ocean", ["--grid", 48]),
], ids=["traffic", "ocean"])
def test_every_first_node_is_drained_and_killed(ferry, name, settings):
    """The traffic's far pairs first talk at the end, when no rank is where it started."""
    trial = Trial(ferry, "-n 8 --local 8 --spares 4", name, settings)
    for index in range(4):
        node = trial.job.node(f"local{index}")
        pids = [trial.job.rank(rank)["pid"] for rank in node["ranks"]]
        result = trial.job.drain(node["name"])
        assert not any(map(is_alive, pids))
        assert trial.job.node(node["name"])["state"] == "drained"
        trial.job.kill_node(node["name"])
        assert result["ok"] and ways(result) == [(rank, f"local{4 + index}") for rank in node["ranks"]]
        for move in result["moves"]:
            assert 0 < move["freeze_seconds"] < result["seconds"] and move["bytes"] > 0
            # The ocean's rank 0 holds an exclusive lock: three messages for each node with ranks.
            for_lock = 3 * 4 if (name, move["rank"]) == ("ocean", 0) else 0
            assert 0 < move["control_messages"] <= 4 * move["channels"] + 32 + for_lock
    assert trial.job.drain("local0")["moves"] == []
    trial.wait_for_progress()
    trial.finish()


def test_undrain_and_orders_with_nothing_to_do(ferry):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    job = trial.job
    assert job.move([0], "local0")["moves"] == []
    for _ in range(2):
        assert job.drain("local2")["moves"] == []
    refused = job.ferry("move", 0, "--to", "local2")
    assert refused.status == 1 and "ferry undrain local2" in refused.stderr
    job.ferry("undrain", "local2").ok()
    assert states(job) == ["active", "active", "spare"]
    told = job.ferry("drain", "local0").ok()
    assert "rank 0 moved from local0 to local2" in told.stdout and told.stderr == ""
    assert job.ferry("undrain", "local0", "--json").ok().json()["ok"]
    assert ways(job.move(["0-1"], "local0")) == [(0, "local0"), (1, "local0")]
    trial.finish()


def test_bad_usage_gives_2_and_moves_nothing(ferry):
    assert ferry.command("drain", "local0").status == 1
    trial = Trial(ferry, "-n 2 --local 2")
    for words in ["drain", "drain nowhere", "drain local0 --to local0", "drain local0 --to nowhere",
                  "drain local0 --bandwidth fast", "drain local0 --timeout -1", "undrain",
                  "move 0", "move 2 --to local0", "move first --to local0",
                  "move 0 --to local0,local1"]:
        assert trial.job.ferry(*words.split()).status == 2, words
    assert states(trial.job) == ["active"] * 2
    trial.finish()


def test_dry_run_checks_and_changes_nothing(ferry):
    trial = Trial(ferry, "-n 4 --local 3 --spares 1 --slots 2")
    before = trial.job.status()["ranks"]
    assert ways(trial.job.drain("local0", "--dry-run"), "planned") == [(0, "local2"), (1, "local2")]
    assert trial.job.ferry("drain", "local0", "--dry-run", "--to", "local1").status == 1
    assert trial.job.status()["ranks"] == before
    assert states(trial.job) == ["active", "active", "spare"]
    trial.finish()


def test_full_nodes_refuse_a_drain_and_a_swap(ferry):
    trial = Trial(ferry, "-n 2 --local 2 --slots 1")
    swap = [trial.begin("move", rank, "--to", f"local{1 - rank}") for rank in range(2)]
    for refused in [*(command.wait() for command in swap), trial.begin("drain", "local0").wait()]:
        [move] = refused.json()["moves"]
        assert refused.status == 1 and not refused.json()["ok"]
        assert move["outcome"] == "refused" and "no room" in move["reason"]
    trial.wait_for_progress()
    trial.finish()


def test_two_drains_never_book_one_slot(ferry):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1 --slots 1")
    trial.holds.arm("source.flush")
    first = trial.begin("drain", "local0")
    trial.holds.wait("source.flush")
    second = trial.job.ferry("drain", "local1", "--to", "local2")
    assert second.status == 1 and "no room" in second.stderr
    trial.holds.release("source.flush")
    first.wait().ok()
    assert trial.placement() == ["local2", "local1"]
    trial.finish()


def test_nodes_drained_together_send_nothing_to_each_other(ferry):
    trial = Trial(ferry, "-n 8 --local 4")
    result = trial.job.drain("local[0-1]", "local2")
    assert ways(result) == [(rank, "local3") for rank in range(6)] and len(result["moves"]) == 6
    for index in range(3):
        trial.job.kill_node(f"local{index}")
    trial.finish()


def test_ranks_of_a_drain_freeze_together(ferry):
    trial = Trial(ferry, "-n 6 --local 3 --slots 3")  # so its two ranks go in two transfers
    trial.holds.arm("source.prepare")
    trial.holds.arm("source.copy")
    command = trial.begin("drain", "local0")
    trial.holds.wait("source.prepare")
    trial.wait_for_progress()  # so the other rank, long prepared, has not been frozen
    trial.holds.wait("source.copy")  # but it does not wait for ever
    trial.holds.release("source.copy")
    trial.holds.release("source.prepare")
    assert {node for _, node in ways(command.wait().ok().json())} == {"local1", "local2"}
    trial.finish()


def test_drain_tries_elsewhere_after_an_abort(ferry):
    trial = Trial(ferry, "-n 2 --local 4 --spares 2")
    trial.holds.arm("source.copy")
    command = trial.begin("drain", "local0")
    trial.job.kill_node(trial.holds.wait("source.copy")["destination"])
    trial.holds.release("source.copy")
    result = command.wait().ok().json()
    assert (ways(result, "aborted"), ways(result)) == ([(0, "local2")], [(0, "local3")])
    trial.finish()


def test_drain_of_a_destination_sends_the_arriving_rank_elsewhere(ferry):
    trial = Trial(ferry, "-n 2 --local 4 --spares 2")
    trial.holds.arm("source.copy")
    command = trial.begin("drain", "local0")
    trial.job.drain(trial.holds.wait("source.copy")["destination"])
    trial.holds.release("source.copy")
    assert ways(command.wait().ok().json()) == [(0, "local3")]
    trial.finish()


def test_status_tells_a_drain_that_has_failed_from_one_under_way(ferry):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    trial.holds.arm("source.copy")
    drain = trial.begin("drain", "local0", "--to", "local2")
    trial.holds.wait("source.copy")
    assert not trial.job.node("local0")["drain_stopped"]
    trial.job.kill_node("local2")
    trial.holds.release("source.copy")
    assert drain.wait().status == 1
    node = trial.job.node("local0")
    assert (node["state"], node["drain_stopped"]) == ("draining", True)
    assert "the drain of local0 has stopped" in trial.job.ferry("status").ok().stdout
    trial.job.ferry("undrain", "local0").ok()
    assert not trial.job.node("local0")["drain_stopped"]
    trial.finish()


def test_drain_outlives_its_command_and_can_be_joined(ferry):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    trial.holds.arm("source.copy")
    killed = trial.begin("drain", "local0")
    trial.holds.wait("source.copy")
    os.kill(killed.pid, signal.SIGKILL)
    trial.job.drain("local0", "--no-wait")
    assert states(trial.job)[0] == "draining"
    trial.holds.release("source.copy")
    wait_until(lambda: states(trial.job)[0] == "drained", "the drain to end by itself")
    assert trial.job.rank(0)["epoch"] == 1
    trial.finish()


def test_bandwidth_caps_the_whole_node_and_is_not_taken_for_silence(ferry):
    trial = Trial(ferry, "-n 2 --local 2 --spares 1", settings=["--state", "8M", "--rewrite", 0.01])
    result = trial.job.drain("local0", "--bandwidth", "5MB/s")
    sent = sum(move["bytes"] for move in result["moves"])
    assert len(result["moves"]) == 2 and sent > 16e6 and result["seconds"] > 0.98 * sent / 5e6
    trial.finish()


def test_timeout_and_undrain_leave_the_ranks_running_where_they_were(ferry):
    trial = Trial(ferry, "-n 2 --local 2 --spares 1")
    late = trial.job.ferry("drain", "local0", "--bandwidth", "10kB/s", "--timeout", 1, "--json")
    assert late.status == 1 and "timed out" in late.stderr and not ways(late.json())
    trial.wait_for_progress()

    trial.holds.arm("source.copy")
    command = trial.begin("drain", "local0", "--bandwidth", "10kB/s")
    trial.holds.wait("source.copy")
    trial.holds.release("source.copy")
    trial.job.ferry("undrain", "local0").ok()
    assert command.wait().status == 1 and states(trial.job) == ["active", "spare"]
    trial.wait_for_progress()
    trial.finish()


def test_a_small_rank_does_not_freeze_during_the_long_precopy_of_another(ferry):
    trial = Trial(ferry, "-n 2 --local 2 --slots 2 --spares 1",
                  settings=["--heavy-ranks", 1, "--heavy-state", "40M", "--rewrite", 0.001])
    moves = trial.job.drain("local0", "--bandwidth", "5MB/s")["moves"]
    waits = [move["phase_seconds"]["pre-copy"] for move in moves]
    assert len(waits) == 2 and min(waits) > 7  # 40 MB take 8 s, and a lone rank waits for 5
    trial.finish()


def test_progress_shows_on_a_terminal(ferry):
    trial = Trial(ferry, "-n 1 --local 2 --spares 1", settings=["--neighbours", 0],
                  timing=["--compute", 0.001])
    screen, terminal = pty.openpty()
    trial.holds.arm("source.copy")
    command = ferry.spawn("sh", "-c", f"exec {FERRY} drain local0 2>&0", stdin=terminal)
    os.close(terminal)
    shown = b""
    while b"copy: 0" not in shown:
        shown += os.read(screen, 1000)
    trial.holds.wait("source.copy")
    trial.holds.release("source.copy")
    assert "local0 is drained" in command.wait().ok().stdout
    os.close(screen)
    trial.finish()


def test_drain_waits_for_ranks_that_are_still_starting(ferry):
    job = ferry.start("-n", 2, "--local", 2, "--spares", 1, "sh", "-c",
                      f"while [ ! -e go ]; do sleep 0.05; done; "
                      f"exec {example('traffic')} --rate 3K --until stop")
    wait_until(lambda: job.ferry("drain", "local0", "--no-wait").status == 0, "the job to start")
    early = job.ferry("drain", "local0", "--timeout", 0.5)
    assert early.status == 1 and "MPI_Init" in early.stderr
    job.drain("local0", "--no-wait")
    (ferry.directory / "go").touch()
    wait_until(lambda: states(job)[0] == "drained", "the drain to end")
    job.kill_node("local0")
    (ferry.directory / "stop").touch()
    assert "digest" in job.wait().ok().stdout


def test_drain_tries_again_when_the_rank_holds_a_socket_for_a_moment(ferry):
    holds = HoldPoints(ferry)
    job = ferry.start("-n", 1, "--local", 2, "--spares", 1, program("moves/passing_socket"),
                      env=holds.environment)
    job.wait_for_output("open")
    holds.arm("source.prepare")
    command = ferry.spawn(FERRY, "drain", "local0", "--json")
    holds.wait("source.prepare")
    holds.arm("source.prepare")
    holds.release("source.prepare")
    holds.wait("source.prepare")
    (ferry.directory / "close").touch()
    job.wait_for_output("closed")
    holds.release("source.prepare")
    assert [move["outcome"] for move in command.wait().ok().json()["moves"]] == ["committed"]
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_exited_ranks_and_their_output_outlive_their_drained_node(ferry):
    job = ferry.start("-n", 3, "--local", 3, "--node-timeout", 3, program("moves/early_exit"))
    job.wait_for_output("rank 2 waits")
    wait_until(lambda: all(rank["state"] == "exited" and not is_alive(rank["pid"]) for rank in job.status()["ranks"][:2]),
               "ranks 0 and 1 to exit")
    for node in "local1", "local0":
        assert job.drain(node)["moves"] == []
        job.kill_node(node)
    assert "exited" in job.ferry("move", 0, "--to", "local2").stderr
    time.sleep(4)  # past the node timeout
    (ferry.directory / "stop").touch()
    assert job.wait().ok().lines() == ["rank 0 ends", "rank 1 ends", "rank 2 ends", "rank 2 waits"]


def test_a_silent_node_that_holds_the_output_of_an_exited_rank_is_not_called_drained(ferry):
    ferry.run("--detach", "-n", 2, "--local", 2, program("moves/early_exit")).ok()
    def status():
        return ferry.command("status", "--json").ok().json()
    wait_until(lambda: status()["ranks"][0]["state"] == "exited", "rank 0 to exit")
    agent = status()["nodes"][0]["pid"]
    os.kill(agent, signal.SIGSTOP)
    drain = ferry.command("drain", "local0")
    os.kill(agent, signal.SIGCONT)
    (ferry.directory / "stop").touch()
    assert ferry.command("attach").ok().lines() == ["rank 0 ends", "rank 1 ends", "rank 1 waits"]
    assert drain.status == 1


def test_a_long_report_that_cannot_be_written_does_not_spoil_the_exit_status(ferry):
    trial = Trial(ferry, "-n 16 --local 2 --spares 1")
    ferry.execute("sh", "-c", 'exec "$@" >/dev/full', "sh", FERRY, "drain", "--json", "local0").ok()
    trial.finish()


def test_native_job_refuses(ferry):
    job = ferry.start("-n", 2, "--local", 2, "--native", example("traffic"), "--rate", "3K",
                      "--until", "stop")
    job.wait_for_output("step 1 ")
    refused = job.ferry("drain", "local0")
    assert refused.status == 1 and "--native" in refused.stderr
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_a_node_may_not_lose_power_while_another_job_has_ranks_there(ferry):
    """Each job has its own agents, on the same nodes n0 and n1."""
    jobs, key = [], None
    for name in "first", "second":
        agents = ferry.own(StandingAgents(ferry, 2, key))
        jobs.append(ferry.start("--job", name, *agents.options(), "-n", 1, "--spares", 1, program("launch/ends"), "never"))
        jobs[-1].wait_for_output("ready")
        key = agents.key
    first = ferry.command("drain", "--job", "first", "n0")
    assert first.status == 1 and "n0 is drained, but must stay on: job second has ranks there" in first.stderr
    assert "n0 is drained, and may lose power" in ferry.command("drain", "--job", "second", "n0").ok().stdout
    agents.stop(0)
    (ferry.directory / "stop").touch()
    for job in jobs:
        job.wait().ok()
