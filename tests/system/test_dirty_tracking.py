"""`ferry check` and each move say whether dirty tracking works, and it does where it can."""

import re

import pytest

from harness import FERRY, Trial, kernel, program, wait_until
from harness.hold_points import HoldPoints

both_settings = pytest.mark.parametrize("switched_off", [False, True], ids=["default", "off"])


def move_one_rank(ferry, state):
    trial = Trial(ferry, "-n 2 --local 3 --spares 1", settings=["--state", state])
    (move,) = trial.job.move([1], "local2")["moves"]
    trial.finish()
    return move["outcome"], move["method"], move["dirty_tracking"]


def expect_tracking(ferry, switched_off):
    if switched_off:
        ferry.environment["FERRY_NO_WRITE_TRACKING"] = "1"
    return kernel.has_dirty_tracking() and not switched_off


@both_settings
def test_check_reports_dirty_tracking_and_passes_without(ferry, switched_off):
    expected = expect_tracking(ferry, switched_off)
    report = ferry.command("check", "--json").ok().json()
    assert report["ok"] and report["dirty_tracking"] == expected, report
    assert ("WARN tracking" in ferry.execute(FERRY, "check").ok().stdout) != expected


@both_settings
def test_a_precopy_reports_dirty_tracking(ferry, switched_off):
    expected = expect_tracking(ferry, switched_off)
    assert move_one_rank(ferry, "24M") == ("committed", "pre-copy", expected)


@pytest.mark.skipif(not kernel.has_dirty_tracking(), reason="the kernel tracks no writes")
@pytest.mark.parametrize("method", ["pre-copy", "replay"])
def test_the_freeze_of_an_ordinary_users_rank_reads_no_clean_memory(ferry, method: str) -> None:
    trial = Trial(ferry, "-n 2 --local 3 --spares 1", settings=["--state", "64M", "--rewrite", 0.1])
    (move,) = trial.job.drain("local1", "--method", method)["moves"]
    trial.finish()
    assert move["outcome"] == "committed"
    log = (ferry.home / "logs/local1.log").read_text()
    assert int(re.search(r"(\d+) MiB are unchanged, and the freeze does not read them", log)[1]) >= 56, log


def test_a_small_rank_is_stopped_and_copied(ferry):
    assert move_one_rank(ferry, "64K") == ("committed", "stop-and-copy", False)


def test_clean_memory_is_right_whatever_only_the_twin_or_only_the_rank_has_written(ferry) -> None:
    holds = HoldPoints(ferry)
    job = ferry.start("--local", 2, "--spares", 1, "-n", 1, program("replay/resting_table"), env=holds.environment)
    job.wait_for_output("running")
    job.wait_running()
    holds.arm("source.twin-running")
    drain = ferry.spawn(ferry.program, "drain", "local0", "--method", "replay", "--json")
    holds.wait("source.twin-running")
    (ferry.directory / "change").touch()
    wait_until((ferry.directory / "changed").exists, "the rank's change")
    holds.release("source.twin-running")
    (move,) = drain.wait().ok().json()["moves"]
    assert move["predicted_bytes"] > 60 * 2**20, move
    (ferry.directory / "stop").touch()
    assert job.wait().ok().stdout == "running\n0 wrong bytes\n"
