#!/usr/bin/python3
"""Says where the time of a run's drains went, from the archives of `node.py collect`.

For each phase it prints when half of the drained nodes had ended it, 90% and the last. A node has
ended a phase when its last rank has. The CPUs' shares are of the time until 90% were drained.
"""

import argparse
import collections
import math
import re
import statistics
import tarfile
from pathlib import Path

from report import Record, Run, stall_lengths

PHASE_ENDS = {"Placed": "placed on", "Prepared": "prepare took", "Pre-copied": "pre-copy took",
              "Twins caught up": "replay took", "Flushed": "flush took", "Copied": "; commit begins",
              "Running again": "committed after", "Drained": "event drained"}
CPU_COLUMNS = ["user", "system", "softirq", "iowait", "idle", "steal"]
Samples = dict[int, dict[str, int]]


def read_samples(directory: Path) -> dict[str, Samples]:
    machines = {}
    for path in directory.rglob("*-records.tar.gz"):
        with tarfile.open(path) as archive:
            file = archive.extractfile("load.out")
            names, *lines = (line.split() for line in file.read().decode().splitlines()) if file else []
        machines[path.name.removesuffix("-records.tar.gz")] = {
            int(line[0]): dict(zip(names, map(int, line), strict=True)) for line in lines}
    return machines


def lines_by_node(run: Run, drain: Record) -> dict[str, list[tuple[float, str]]]:
    found = collections.defaultdict(list)
    for when, what in run.log:
        if drain["began"] <= when <= drain["ended"]:
            found[what.partition("[")[0]].append((when - drain["began"], what))
    return {node: found[node] for node in drain["nodes"]}


def ends_of(lines: dict[str, list[tuple[float, str]]], words: str) -> dict[str, float]:
    return {node: when for node, own in lines.items() for when, what in own if words in what}


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def cpu_shares(machines: list[Samples], began: float, ended: float) -> list[float]:
    """Those of CPU_COLUMNS and then the agent's, in percent of all these machines' CPUs."""
    used: collections.Counter[str] = collections.Counter()
    for samples in machines:
        seconds = [second for second in samples if began <= second <= ended]
        for name in *CPU_COLUMNS, "agent_ticks":
            used[name] += samples[seconds[-1]][name] - samples[seconds[0]][name]
    total = sum(used[name] for name in CPU_COLUMNS)
    return [100 * used[name] / total for name in (*CPU_COLUMNS, "agent_ticks")]


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_head(*cells: str) -> None:
    print(f"\n| {' | '.join(cells)} |\n" + "|---" * len(cells) + "|")


def print_drain(run: Run, drain: Record, machines: dict[str, Samples]) -> None:
    lines = lines_by_node(run, drain)
    stalls = stall_lengths(run.freezes(drain["began"], drain["ended"]))
    print(f"\n## {len(lines)} of the nodes: {drain['seconds']:.1f} s, with {sum(stalls):.1f} s of stalls")
    print_head("Seconds after the command", "Nodes", "Half", "90%", "Last")
    raw = {each["source"]: each["seconds"] for each in run.of_kind("raw copy") if each["source"] in lines}
    phases = {name: ends_of(lines, words) for name, words in PHASE_ENDS.items()}
    for name, ends in {"A raw copy, earlier": raw, **phases}.items():
        if ends:
            print_row(name, len(ends), *(quantile(list(ends.values()), share) for share in (0.5, 0.9, 1)))

    drained = phases["Drained"]
    until = drain["began"] + quantile(list(drained.values()), 0.9)
    destinations = {move["to"] for move in drain["moves"]}
    others = machines.keys() - lines.keys() - destinations
    print_head("Percent of the CPUs", *CPU_COLUMNS, "The agent")
    print_row("Sources, at rest before",
              *cpu_shares([machines[node] for node in lines], drain["began"] - drain["rest"], drain["began"]))
    for name, nodes in ("Sources", lines), ("Destinations", destinations), ("Others", others):
        print_row(name, *cpu_shares([machines[node] for node in nodes], drain["began"], until))

    print_head("The last nodes", "Drained, s", "Its raw copy, s", "Frozen, s", "GB in the freeze", "Steal, %")
    for node in sorted(drained, key=lambda node: -drained[node])[:5]:
        text = "\n".join(what for _, what in lines[node])
        frozen = max(map(float, re.findall(r"frozen for (\S+) s", text)))
        sent = sum(map(float, re.findall(r": copy took \S+ s and sent (\S+) MB", text))) / 1000
        steal = cpu_shares([machines[node]], drain["began"], drain["ended"])[CPU_COLUMNS.index("steal")]
        print_row(node, drained[node], raw.get(node, ""), frozen, sent, steal)
    freezes = [ended - began for began, ended in run.freezes(drain["began"], drain["ended"])]
    print(f"\nA rank's median freeze was {statistics.median(freezes):.1f} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the archives of one run, at any depth")
    directory = parser.parse_args().directory
    run, machines = Run(directory), read_samples(directory)
    for drain in run.of_kind("drain"):
        print_drain(run, drain, machines)


if __name__ == "__main__":
    main()
