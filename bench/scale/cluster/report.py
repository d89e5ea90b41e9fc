#!/usr/bin/python3
"""Reports on a run from the archives of `node.py collect`, and checks its digest.

A drain's time and its freezes are from the agents' logs. Lost progress is from the clock of the last
rank, which stays put. The exit status is 1 unless every job ended well, with the right digest.
Of several jobs, only the last may have drains.
"""

import argparse
import bisect
import collections
import itertools
import json
import re
import statistics
import subprocess
import sys
import tarfile
from datetime import datetime
from pathlib import Path
from typing import Any

Record = dict[str, Any]
REST_BEFORE_NOTICE_SECONDS = 5
CLOCK_SKEW_SECONDS = 0.1
STEPS_AFTER = 20  # two reductions, which need links of their own
SECONDS_AFTER_MAX = 5  # the next raw copy or drain may then begin


class Run:
    def __init__(self, directory: Path) -> None:
        self.records: list[Record] = []
        self.log: list[tuple[float, str]] = []
        self.ends: list[float] = []
        archives = sorted(directory.rglob("*-records.tar.gz"), key=lambda path: path.stat().st_size)
        for path in {path.name: path for path in archives}.values():  # each machine's fullest
            with tarfile.open(path) as archive:
                for member in archive:
                    if member.isfile() and (file := archive.extractfile(member)):
                        self._read(Path(member.name), file.read().decode(errors="replace"))
        self.log.sort()

    def _read(self, name: Path, text: str) -> None:
        lines = text.split("\n")[:-1]
        if name.name == "records.jsonl":
            self.records += map(json.loads, lines)
        elif name.name == "steps":
            self.ends = [float(line.split()[1]) for line in lines[1:]]
        elif "logs" in name.parts:
            self.log += ((datetime.fromisoformat(when).timestamp(), what)
                         for when, what in re.findall(r"^(\d{4}-\S+Z) (.*)", text, re.MULTILINE))

    def of_kind(self, kind: str) -> list[Record]:
        return sorted((each for each in self.records if each["kind"] == kind),
                      key=lambda each: each.get("began", 0))

    def logged(self, words: str, began: float, ended: float) -> list[float]:
        """The seconds after `began` at which any agent logged these words."""
        return [when - began for when, what in self.log if began <= when <= ended and words in what]

    def freezes(self, began: float, ended: float) -> list[tuple[float, float]]:
        """When each rank's freeze began and ended, in order."""
        return sorted((when - float(found[1]), when) for when, what in self.log
                      if began <= when <= ended and (found := re.search(r"frozen for (\S+) s", what))
                      and float(found[1]) > 0)

    def progress_lost(self, began: float, ended: float, rest: float) -> float:
        def step_at(moment: float) -> int:
            return max(0, bisect.bisect_right(self.ends, moment) - 1)

        def lengths(first: int, last: int) -> list[float]:
            return [end - start for start, end in itertools.pairwise(self.ends[first:last + 1])]

        first, back = step_at(began), step_at(ended) + 1
        before = lengths(min(step_at(began - rest), first - 1), first)
        last = min(back + STEPS_AFTER, max(back, step_at(ended + SECONDS_AFTER_MAX)))
        during = lengths(first, last)
        return sum(during) - len(during) * statistics.mean(before)


def stall_lengths(freezes: list[tuple[float, float]]) -> list[float]:
    """The unbroken times during which some rank was frozen."""
    stalls: list[list[float]] = []
    for began, ended in freezes:
        if stalls and began <= stalls[-1][1]:
            stalls[-1][1] = max(stalls[-1][1], ended)
        else:
            stalls.append([began, ended])
    return [ended - began for began, ended in stalls]


def print_launch(run: Run, launch: Record) -> None:
    window = launch["began"], launch["began"] + launch["seconds"]
    print(f"{launch['ranks']} ranks on {launch['nodes']} nodes took their first step after "
          f"{launch['seconds']} s. The last agent had the job after "
          f"{max(run.logged('starting as node', *window), default=0):.2f} s, and the last rank was "
          f"started after {max(run.logged('started as pid', *window), default=0):.2f} s. Agents "
          f"logged {len(run.logged('the parent is nobody', *window))} times that they had no "
          f"parent, and {len(run.logged('no connection to', *window))} failed connections.\n")
    kinds = collections.Counter((each["kernel"], each["cpu"]) for each in run.of_kind("machine"))
    for (kernel, cpu), count in kinds.most_common():
        print(f"- {count} machines with Linux {kernel} on {cpu}")
    print(f"- `ferry status`, s: {[each['status_seconds'] for each in run.of_kind('rest')]}")
    for each in run.of_kind("lost destination"):
        print(f"- The moves to a lost destination were {each['outcomes']}: {each['reason']}")


def reclaims(run: Run) -> list[Record]:
    """One record for all machines that had their notice at the same time."""
    found = []
    for began, group in itertools.groupby(run.of_kind("reclaim"), lambda each: each["began"]):
        seconds = [each["seconds"] for each in group for _ in range(each.get("agents", 1))]
        found.append({"began": began, "ended": began + max(seconds) + CLOCK_SKEW_SECONDS,
                      "nodes": seconds, "rest": REST_BEFORE_NOTICE_SECONDS})
    return found


def print_drains(run: Run) -> None:
    print("\n| Nodes | Drained | Last drained, s | Raw copy, s | Progress lost, s | Stalls, s "
          "| Median freeze, s | Control messages | Failed moves |\n" + "|---" * 9 + "|")
    shares = []
    raw_seconds = {(each["source"], each["to"]): each["seconds"] for each in run.of_kind("raw copy")}
    for each in run.of_kind("drain") + reclaims(run):
        drained = run.logged("event drained", each["began"], each["ended"] + CLOCK_SKEW_SECONDS)
        lost = run.progress_lost(each["began"], each["ended"], each["rest"])
        freezes = run.freezes(each["began"], each["ended"])
        stalls = ", ".join(f"{length:.2f}" for length in stall_lengths(freezes))
        median_freeze = statistics.median([ended - began for began, ended in freezes] or [0])
        moves, raw = each.get("moves", []), raw_seconds.get((each["nodes"][0], each.get("to")))
        failed = sum(move["outcome"] != "committed" for move in moves) if moves else ""
        print(f"| {len(each['nodes'])} | {len(drained)} | {max(drained, default=0):.2f} "
              f"| {raw or ''} | {lost:.2f} | {stalls} | {median_freeze:.2f} "
              f"| {sum(move['control_messages'] for move in moves) or ''} | {failed} |")
        shares += [lost / raw] if raw else []
    if shares:
        print(f"\nProgress lost, in raw copies: median {statistics.median(shares):.2f}, "
              f"worst {max(shares):.2f}.")


def plot_steps(run: Run, launch: Record, path: Path) -> None:
    from matplotlib.figure import Figure  # only a plot needs that package

    figure = Figure(figsize=(8, 3), layout="constrained")
    axes = figure.subplots()
    axes.plot([end - launch["began"] for end in run.ends], range(len(run.ends)))
    for each in run.of_kind("drain") + reclaims(run):
        axes.axvspan(each["began"] - launch["began"], each["ended"] - launch["began"],
                     color="tab:orange", alpha=0.25, linewidth=0)
    axes.set(xlabel="Seconds since the launch; drains are shaded", ylabel="Steps done", xlim=0,
             title=f"{launch['ranks']:,} ranks on {launch['nodes']:,} nodes")
    figure.savefig(path)


def check_result(launch: Record, end: Record | None, build: Path) -> bool:
    if not end or end["status"] != 0:
        print(f"\n**The job did not end well:** {end}")
        return False
    result: str = end["result"]
    loop = subprocess.run([build / "bench/traffic-digest", str(launch["ranks"]), *launch["program"],
                           "--steps", result.split()[1]], check=True, text=True,
                          stdout=subprocess.PIPE)
    is_right = loop.stdout.split() == result.split()
    print(f"\nThe job printed `{result}`, which is {'right' if is_right else '**wrong**'}.")
    return is_right


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the archives of one run, at any depth")
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--plot", type=Path, help="draw the steps over time into this file")
    options = parser.parse_args()
    run = Run(options.directory)
    if not run.of_kind("launch"):
        sys.exit("no archive has the record of a launch; collect the head's too")
    launches = run.of_kind("launch")
    for launch in launches:
        print_launch(run, launch)
    print_drains(run)
    if options.plot:
        plot_steps(run, launches[-1], options.plot)
    verdicts = [check_result(launch, end, options.build)
                for launch, end in itertools.zip_longest(launches, run.of_kind("end"))]
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
