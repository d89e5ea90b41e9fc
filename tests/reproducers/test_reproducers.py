"""Runs each case in cases/, and holds its verdict against the list in open-bugs."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from harness.other_mpis import FROM_CONDA, PACKAGES, OtherMpi
from harness.paths import BUILD, logs_of_failure

HERE = Path(__file__).parent
CASES = sorted(f"{path.parent.name}/{path.stem}" for path in HERE.glob("cases/*/*.sh"))


class BugShown(Exception):
    """The case got to its question, and ferry gave the wrong answer."""


class SetUpFailed(Exception):
    """The case did not get to its question."""


def read_open_bugs():
    """Maps each case that still fails to the words after its name."""
    lines = (line.split() for line in (HERE / "open-bugs").read_text().splitlines())
    return {words[0]: words[1:] for words in lines if words and words[0] != "#"}


OPEN_BUGS = read_open_bugs()


def text_of(case):
    return (HERE / f"cases/{case}.sh").read_text()


def marked(case):
    marks = [pytest.mark.idle_cpus(int(count)) for count in re.findall(r"^# CPUS: (\d+)$", text_of(case), re.M)]
    if case in OPEN_BUGS:
        marks.append(pytest.mark.xfail(
            reason="an open bug", raises=SetUpFailed if "set-up" in OPEN_BUGS[case] else BugShown,
            strict="race" not in OPEN_BUGS[case]))
    return pytest.param(case, marks=marks)


@pytest.fixture(scope="session", autouse=True)
def other_mpis():
    for name in PACKAGES:
        OtherMpi(None, name)


def test_every_open_bug_has_a_case():
    assert set(OPEN_BUGS) <= set(CASES)


@pytest.mark.parametrize("case", map(marked, CASES))
def test_case(case):
    if os.geteuid() != 0:
        pytest.skip("a case's namespaces need root")
    for name in FROM_CONDA:
        if name in text_of(case):
            OtherMpi(None, name)
    place = logs_of_failure(case)
    settings = {"FERRY": str(BUILD / "bin/ferry"), "FERRY_BUILD": str(BUILD), "VERBOSE": "1", "KEEP": str(place)}
    run = subprocess.run([HERE / "run", case], capture_output=True, text=True, errors="replace",
                         env=os.environ | settings)
    print(run.stdout, run.stderr)
    verdict = run.stdout.partition("\n")[0]
    if place.exists():
        (place / "verdict").write_text(verdict + "\n")
    if verdict.startswith("skip "):
        pytest.skip(verdict)
    if "set-up:" in verdict:
        raise SetUpFailed(verdict)
    assert "the case itself broke" not in verdict, verdict
    if verdict.startswith("FAIL "):
        raise BugShown(verdict)
    assert verdict.startswith("ok "), run.stderr
