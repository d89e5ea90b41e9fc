"""Where the time of one drain went, from the drained agent's log and the job's steps."""

import os
import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import median

FROZEN = ("flush", "freeze", "copy", "commit", "resume")
PHASE_END = re.compile(r"rank (\d+) to \S+: (\S+) took ([\d.]+) s(?: and sent ([\d.]+) MB)?")
MOVE_END = re.compile(r"rank (\d+) to \S+: \S+ after [\d.]+ s; frozen for ([\d.]+) s")


@dataclass(frozen=True)
class Span:
    rank: int
    began: float
    ended: float
    megabytes: float = 0


def cpu_seconds(pid: int) -> float:
    """Of all the process's threads, and the kernel's work for them."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_spans(log: list[str]) -> dict[str, list[Span]]:
    """For each phase, its last span for each rank. `frozen` reaches from the flush to the end of the move."""
    spans: dict[str, dict[int, Span]] = defaultdict(dict)
    for line in filter(re.compile(r"\d{4}-").match, log):
        moment = datetime.fromisoformat(line.split()[0]).timestamp()
        if found := PHASE_END.search(line):
            rank = int(found[1])
            spans[found[2]][rank] = Span(rank, moment - float(found[3]), moment, float(found[4] or 0))
        elif found := MOVE_END.search(line):
            rank = int(found[1])
            spans["frozen"][rank] = Span(rank, moment - float(found[2]), moment)
    return {phase: sorted(ranks.values(), key=lambda span: span.ended) for phase, ranks in spans.items()}


def describe_phase(phase: str, spans: list[Span], commanded: float) -> str:
    half, most, last = (spans[-(-share * len(spans) // 100) - 1].ended - commanded for share in (50, 90, 100))
    lengths = [1e3 * (span.ended - span.began) for span in spans]
    return (f"{phase} {half:.2f}/{most:.2f}/{last:.2f} r{spans[-1].rank} {median(lengths):.0f}/{max(lengths):.0f}ms"
            f" {sum(span.megabytes for span in spans):.0f}MB").removesuffix(" 0MB")


def common_freezes(frozen: list[Span]) -> list[list[Span]]:
    freezes: list[list[Span]] = []
    for span in frozen:
        if not freezes or span.began >= freezes[-1][0].ended:
            freezes.append([])
        freezes[-1].append(span)
    return freezes


def describe(log: list[str], commanded: float, lost: float, lost_by: Callable[[float], float],
             agent_seconds: list[float]) -> str:
    """A phase has the seconds by which half, 90% and all of the ranks had ended it, the last rank, and its median
    and longest length. A freeze has its ranks, the ms lost since the one before, the ms lost in it, and its MB."""
    spans = read_spans(log)
    lines = [describe_phase(phase, its, commanded) for phase, its in spans.items()]
    words, counted, running = [], 0.0, 0.0
    for freeze in common_freezes(spans.get("frozen", [])):
        before, after = lost_by(min(span.began for span in freeze)), lost_by(freeze[-1].ended)
        ranks = {span.rank for span in freeze}
        megabytes = sum(span.megabytes for phase in FROZEN for span in spans.get(phase, []) if span.rank in ranks)
        words.append(f"{len(freeze)}:{1e3 * (before - counted):.0f}+{1e3 * (after - before):.0f}/{megabytes:.0f}")
        running += before - counted
        counted = after
    return "; ".join([*lines, f"freezes {' '.join(words)}",
                      f"lost running {running:.2f} frozen {counted - running:.2f} after {lost - counted:.2f}",
                      "agents' CPU s " + "/".join(f"{seconds:.1f}" for seconds in agent_seconds)])
