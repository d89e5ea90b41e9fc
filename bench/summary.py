"""The drains of a short run in a few lines, for whoever sees only the end of the output."""

import re
from itertools import groupby
from pathlib import Path
from statistics import median

import tables
from rows import ROWS

MOST_CHARACTERS = 1800
LEGEND = "drains: lost/stall/node empty, in s"


def joined(records, field, form="{:.2f}"):
    """Equal neighbours appear once."""
    return ",".join(text for text, _ in groupby(map(form.format, tables.values_of(records, field))))


def describe_losses(series, kinds):
    drains, copy = kinds["drain"], tables.copy_seconds(kinds)
    lost = tables.values_of(drains, "lost")
    each = (f"{drain.lost:.2f}/{drain.stall:.2f}/{drain.command:.1f}" + "!" * (not drain.rate_came_back)
            for drain in drains)
    missed = [text.split()[0] for text, is_met in tables.drain_targets(series, kinds) if not is_met]
    return [f"T={copy:.2f}", *each, f"med={median(lost) / copy:.2f}T", f"max={max(lost) / copy:.2f}T",
            f"MISS:{','.join(missed)}" if missed else ""]


def describe_moves(row, kinds):
    drains = kinds["drain"]
    methods = (text for text, _ in groupby("+".join(words) for words in kinds["methods"]))
    aborted = sum(drain.aborted for drain in drains)
    return [",".join(methods),
            f"sent={joined(drains, 'sent_gb', '{:.1f}')}/{drains[-1].state_gb:.1f}GB",
            f"pred={joined(drains, 'predicted_gb', '{:.1f}')}" * any(d.predicted_gb for d in drains),
            f"stalls={joined(drains, 'stalls', '{:g}')}", f"aborted={aborted:g}" * bool(aborted),
            f"{median(tables.copy_rates(drains)):.1f}GB/s" * bool(row.least_gb_per_second)]


def describe_job(kinds):
    figures = {"sham": joined(kinds["sham"], "lost"), "step": joined(kinds["job"], "step", "{:.3g}"),
               "kmsg/s": ",".join(f"{rate.messages_per_second / 1e3:.0f}" for rate in kinds["rate"]),
               "mpi%": joined(kinds["waiting"], "percent", "{:g}"),
               "delay": joined(kinds["delay"], "seconds")}
    return [f"{name}={text}" for name, text in figures.items() if text]


def describe(series, kinds):
    name = series.row + f"@{series.link}G" * (series.link not in ("10", "uncapped"))
    words = [name + f"({series.contestant})" * (series.contestant != "ferry") + ":"]
    if kinds["drain"] and kinds["copy"]:
        words += describe_losses(series, kinds) + describe_moves(ROWS[series.row], kinds)
    failures = "; ".join(" ".join(failure) for failure in kinds["failed"])
    verdict = f"FAILED {failures[:300]}" if failures else "digest ok" if kinds["answer"] else "no digest"
    return " ".join(filter(None, [*words, *describe_job(kinds), verdict]))


def seconds_of(line):
    hours, minutes, seconds = re.search(r"(\d\d):(\d\d):(\d\d\.\d+)", line).groups()
    return 3600 * int(hours) + 60 * int(minutes) + float(seconds)


def shorten(line, start_seconds):
    """Its time counts from the start, and "rank 4 to host2:" becomes "r4"."""
    text = re.sub(r"rank (\d+)( to \S+)?:", r"r\1", line.split(maxsplit=3)[-1], count=1)
    return f"{seconds_of(line) - start_seconds:.2f} {text}"


def last_of_each_kind(lines):
    """Lines that differ only in their numbers are of one kind."""
    last = {re.sub(r"[\d.]+", "", line): index for index, line in enumerate(lines)}
    return [lines[index] for index in sorted(last.values())]


def fit_log(log, pattern, characters):
    """What is too long loses its repetitions, then the ends of its lines, then its last lines."""
    log = [line for line in log if re.match(r"\d{4}-", line)]
    lines = [shorten(line, seconds_of(log[0])) for line in log if re.search(pattern, line)]
    if len("\n".join(lines)) > characters:
        lines = last_of_each_kind(lines)
    for width in range(200, 59, -10):
        if len(text := "\n".join(line[:width] for line in lines)) <= characters:
            break
    return text[:max(0, characters)]


def render(results, directory, log_pattern, with_phases=False):
    """With a `log_pattern`, the first row's log gets the room that the figures leave."""
    drained = {series: kinds for series, kinds in results.items() if series.row in ROWS}
    figures = "\n".join([LEGEND, *(describe(series, kinds) for series, kinds in drained.items())])
    if with_phases:
        paths = filter(Path.exists, (directory / f"{row}.phases" for row in {series.row for series in drained}))
        figures = "\n".join([*(line for path in paths for line in path.read_text().splitlines()[-1:]), figures])
    logs = [path for series in drained if (path := directory / f"{series.row}.log").exists()]
    if log_pattern is None or not logs:
        return figures
    log = fit_log(logs[0].read_text().splitlines(), log_pattern, MOST_CHARACTERS - len(figures) - 2)
    return f"{log}\n{figures}"
