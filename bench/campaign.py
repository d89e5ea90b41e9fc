"""Runs the chosen rows on each link, and later checks and presents what they recorded."""

import concurrent.futures
import contextlib
import os
import subprocess
import sys
from functools import partial

import applications
import drains
import moved
import records
import standing
import summary
import tables
from harness import SOURCE, Ferry
from records import Series
from rows import ROWS
from testbed import Testbed

RANKS_OF_MOST_JOBS = 8


def describe_setting(settings):
    commit = subprocess.run(["git", "-C", SOURCE, "describe", "--always", "--dirty"], text=True,
                            capture_output=True).stdout.strip()
    return [commit or "unknown", len(os.sched_getaffinity(0)), round(os.getloadavg()[0], 1),
            os.uname().release, settings.state_mb]


def part_for(row):
    if row in applications.WORKLOADS:
        return applications
    return drains if row in ROWS else moved if row == "moved" else standing


def measure_row(row, link, settings, writer):
    """A row that fails is recorded as failed, and the others go on."""
    def recorder(name, contestant):
        return partial(writer.write, Series(name, link, contestant))

    # An agent serves one job at a time, so each of these needs nodes of its own.
    builds = {"ferry": settings.build, **settings.against,
              "native": "native" in settings.also and row not in ROWS and settings.build}
    nodes = ({field: getattr(ROWS[row].nodes, field)
              for field in ("slots", "cores", "links", "own_disks", "memory_in_use")}
             if row in ROWS else standing.nodes_for(row))
    try:
        with contextlib.ExitStack() as stack:
            testbeds = {name: stack.enter_context(Testbed(link, build.resolve(), settings.mpi, **nodes,
                                                          as_user=settings.as_user))
                        for name, build in builds.items() if build}
            part_for(row).measure(row, testbeds, settings, recorder)
    except AssertionError as error:
        print(f"bench: {row} FAILED: {error}", file=sys.stderr)
        recorder(row, "ferry")("failed", str(error).partition("\n")[0])


def measure(settings, path):
    writer = records.Writer(path)
    writer.write(Series("-", "-", "-"), "setting", *describe_setting(settings))
    with_own_link = [row for row in settings.rows if row in ROWS and ROWS[row].link]
    for link in settings.links:
        for row in settings.rows:
            if row not in with_own_link:
                measure_row(row, link, settings, writer)
    for row in with_own_link:
        measure_row(row, ROWS[row].link, settings, writer)


def check_answers(results):
    """Only after all timing, so that several can run at once."""
    def check(series, answer):
        with Ferry(privileged=True) as ferry:
            if not drains.is_right(series.row, answer, ferry):
                results[series]["failed"].append([f"the digest of seed {answer.seed} is wrong"])

    answers = [(series, answer) for series, kinds in results.items() for answer in kinds["answer"]]
    at_once = max(1, len(os.sched_getaffinity(0)) // RANKS_OF_MOST_JOBS)
    with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
        list(pool.map(lambda pair: check(*pair), answers))


def present(results, directory):
    import plots  # Only now, because the short form does without matplotlib.
    text = tables.render(results)
    (directory / "tables.md").write_text(text)
    plots.draw(results, directory)
    print(f"\n{text}\nTables and plots are in {directory}")


def report(paths, settings):
    """Returns whether any row failed."""
    results = records.read(paths)
    check_answers(results)
    if settings.short:
        print(summary.render(results, settings.out, settings.log, settings.phases))
    else:
        present(results, settings.out)
    return any(kinds["failed"] for kinds in results.values())
