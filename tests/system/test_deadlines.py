"""A node is empty before its notice ends, and a bad spare does not hold up its drain.

The links are capped far below what a busy machine can feed, so the caps set the times.
"""

import re
import signal
import time

import pytest

from harness import Trial
from harness.load import Load, give_notice, notice_options
from harness.processes import wait_until


def attempts(drain):
    return [(move["to"], move["outcome"]) for move in drain["turned_down"] + drain["moves"]]


@pytest.mark.parametrize("how", ["health", "term", "command"])
def test_a_copy_of_25_seconds_meets_a_notice_of_30(ferry, cluster, how):
    hosts = cluster(3, slots=None)
    hosts.network.cap_links(["host1"], "100mbit")
    load = Load(hosts, 8, 1, *notice_options(ferry, period=1), mib=70, dirty_percent=10, pause_seconds=0.5)
    time.sleep(10)
    if how == "health":
        give_notice(ferry, "host1")
    elif how == "term":
        hosts.agents["host1"].process.send_signal(signal.SIGTERM)
    else:
        load.begin("drain", "host1", "--deadline", 30)
    wait_until(lambda: hosts.has_drained("host1"), "the drain", 30)
    hosts.power_off("host1")
    load.finish(100)


def test_a_deadline_with_time_to_spare_leaves_the_gentle_method(ferry, cluster):
    load = Load(cluster(3, slots=None), 2, 1, mib=32, dirty_percent=0)
    moves = load.job.drain("host1", "--deadline", 3000)["moves"]
    assert [move["outcome"] for move in moves] == ["committed"]
    wait_until(lambda: "s until the freeze" in (ferry.home / "logs/host1.log").read_text(), "the plan in the log")
    assert moves[0]["method"] == "pre-copy"
    load.finish()


def test_a_deadline_that_has_passed_does_not_end_the_drain(ferry):
    trial = Trial(ferry, "-n 4 --local 3 --spares 1")
    moves = trial.job.drain("local1", "--deadline", 0.001)["moves"]
    assert [(move["outcome"], move["method"]) for move in moves] == 2 * [("committed", "stop-and-copy")]
    trial.finish()


def test_a_nearer_announced_deadline_ends_a_precopy(ferry, cluster):
    hosts = cluster(3, slots=None)
    hosts.network.cap_links(["host1"], "50mbit")
    notice, log = ferry.directory / "notice.host1", ferry.home / "logs/host1.log"
    load = Load(hosts, 2, 1, "--health-command", f"! cat {ferry.directory}/notice.$FERRY_NODE 2>/dev/null",
                "--health-period", 0.2, mib=64, dirty_percent=0)

    def announce(seconds):
        (ferry.directory / "draft").write_text(f"the host is due\nferry-deadline: {seconds}\n")
        (ferry.directory / "draft").rename(notice)

    announce(7200)
    load.job.wait_for(lambda: [move for move in load.job.status()["moves"] if move["phase"] == "pre-copy"],
                      "the pre-copy")
    announce(5)
    load.job.wait_for(lambda: hosts.has_drained("host1"), "the drain")
    assert "ending pre-copy, as the deadline is near" in log.read_text()
    assert "host1 is being drained (health command: the host is due)" in load.finish().stderr


@pytest.mark.parametrize("command", [["drain", "local0", "--deadline"], ["run", "--local", 1, "true", "--notice"]])
@pytest.mark.parametrize("seconds", ["0", "nan", "soon"])
def test_a_bad_time_is_bad_usage(ferry, command, seconds):
    refused = ferry.command(command[0], command[-1], seconds, *command[1:-1])
    assert refused.status == 2 and command[-1] in refused.stderr


def test_a_sick_spare_is_left_before_the_freeze(cluster):
    hosts = cluster(5, slots=None)
    hosts.network.cap_links(["host2"], "10mbit")
    load = Load(hosts, 4, 3, mib=32, dirty_percent=100, pause_seconds=0.1)
    time.sleep(3)
    began = time.monotonic()
    drain = load.job.drain("host1", "--timeout", 30)
    assert time.monotonic() - began < 30
    assert "host2" not in load.rank_counts()
    assert all(move["freeze_seconds"] == 0 for move in drain["moves"] if move["to"] == "host2")
    load.finish()


def test_a_slow_source_blames_no_spare(cluster):
    hosts = cluster(5, slots=None)
    hosts.network.cap_links(["host1"], "100mbit")
    load = Load(hosts, 2, 3, mib=40, dirty_percent=100, pause_seconds=0.1)
    assert attempts(load.job.drain("host1")) == [("host2", "committed")]
    load.finish()


def test_unreachable_spares_are_found_side_by_side(cluster):
    hosts = cluster(7, slots=None)
    load = Load(hosts, 2, 5)
    hosts.network.cut(["host1"], hosts.names[2:6])
    assert [attempt for attempt in attempts(load.job.drain("host1")) if attempt[0] != "host2"] == [
        ("host6", "committed")]
    load.finish()


def test_status_has_the_time_of_a_drain_and_the_launcher_warns_once(cluster):
    hosts = cluster(3, slots=None)
    hosts.network.cap_links(hosts.names[:2], "40mbit")
    load = Load(hosts, 2, 1, "--notice", 2, mib=48)

    def warned_nodes():
        return load.job.ferry("history").ok().stdout.count("would outlast its notice")

    load.job.wait_for(lambda: warned_nodes() == 2, "the estimates")
    load.job.wait_for(lambda: all(node["drain_seconds"] > 5 for node in load.job.status()["nodes"][:2]),
                      "the reports")
    *active, spare = load.job.status()["nodes"]
    assert all(48 << 20 <= node["drain_bytes"] < 80 << 20 for node in active)
    assert (spare["drain_bytes"], spare["drain_seconds"]) == (0, 0)
    assert re.search(r"time to drain: host0 [\d.]+ s \(.*\), host1 ", load.job.ferry("status").ok().stdout)
    assert load.finish().stderr.count("would outlast its notice") == 1


def test_the_time_of_a_drain_is_measured_again_after_a_bad_moment(cluster):
    hosts = cluster(3, slots=None)
    hosts.network.cap_links(hosts.names[:2], "8mbit")
    load = Load(hosts, 2, 1, "--notice", 20, mib=48)

    def seconds():
        return load.job.status()["nodes"][0]["drain_seconds"]

    load.job.wait_for(lambda: seconds() > 20, "the bad estimate")
    hosts.network.cap_links(hosts.names[:2], "1gbit")
    load.job.wait_for(lambda: seconds() <= 20, "the good estimate")
    load.finish()
