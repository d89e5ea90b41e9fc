"""Runs the chosen rows on each link. Results are saved after every row."""

import json
import os
import subprocess
import sys

import drains
import plots
import standing
import tables
from harness import SOURCE
from testbed import Testbed


def describe_setting(settings):
    commit = subprocess.run(["git", "-C", SOURCE, "describe", "--always", "--dirty"], text=True,
                            capture_output=True).stdout.strip()
    return {"commit": commit, "cores": len(os.sched_getaffinity(0)), "kernel": os.uname().release,
            "load_at_start": os.getloadavg()[0], "state_mb": settings.state_mb}


def measure_row(row, link, settings):
    """A row that fails is shown as failed, and the others go on."""
    print(f"bench: {row} at {link} Gbit/s", file=sys.stderr)
    part = drains if row in drains.ROWS else standing
    try:
        with Testbed(float(link), settings.mpi) as testbed:
            results = part.measure(row, testbed, settings)
    except AssertionError as error:
        print(f"bench: {row} FAILED: {error}", file=sys.stderr)
        results = [{"kind": "failure", "title": row, "error": str(error)}]
    return [{"row": row, "link_gbit": link, **result} for result in results]


def run(settings):
    settings.out.mkdir(parents=True, exist_ok=True)
    baseline = json.loads(settings.baseline.read_text())["results"] if settings.baseline else []
    results = []
    report = {"setting": describe_setting(settings), "results": results}
    for link in settings.links:
        for row in settings.rows:
            results += measure_row(row, link, settings)
            (settings.out / "results.json").write_text(json.dumps(report) + "\n")
    text = tables.render(report, baseline)
    (settings.out / "tables.md").write_text(text)
    plots.draw(results, settings.out)
    print(f"{text}\nTables, plots and results.json are in {settings.out}")
    return any(result["kind"] == "failure" for result in results)
