"""The results as Markdown that also reads well in a terminal."""

import math
from statistics import median

from testbed import CONTESTANTS


def number(value):
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:#.3g}"


def spread(values):
    if len(values) == 1:
        return number(values[0])
    return f"{number(median(values))} ({number(min(values))}-{number(max(values))})"


def of_samples(result, name="seconds"):
    return [sample[name] for sample in result["samples"]]


def percentile_99(values):
    return sorted(values)[math.ceil(0.99 * len(values)) - 1]


def costs(result):
    """Ferry's time over mpirun's, in each round."""
    pairs = zip(result["figures"]["ferry"], result["figures"]["mpirun"])
    return [theirs / ours if result["is_rate"] else ours / theirs for ours, theirs in pairs]


def loss_cells(result):
    lost, copy = of_samples(result), median(result["raw_copy_seconds"])
    return {"Drains": len(lost), "T, s": spread(result["raw_copy_seconds"]),
            "Worst lost": f"{number(max(lost))} s = {max(lost) / copy:.2f} T",
            "Median lost": f"{number(median(lost))} s = {median(lost) / copy:.2f} T",
            "Must": result["must"],
            "Longest step, s": spread(of_samples(result, "longest_step_seconds")),
            "Usual step, s": spread(of_samples(result, "undisturbed_step_seconds")),
            "Node empty, s": spread(of_samples(result, "command_seconds")),
            "Step after/before": spread(of_samples(result, "step_ratio")),
            "Rate not back": of_samples(result, "rate_came_back").count(False),
            "Aborted moves": sum(of_samples(result, "aborted"))}


def delay_cells(result):
    seconds = of_samples(result)
    return {"Samples": len(seconds), "Seconds": spread(seconds),
            "99th percentile": number(percentile_99(seconds)), "Must": result["must"]}


def contestant_cells(result):
    figures = {name: spread(result["figures"][name]) for name in CONTESTANTS}
    return {"Unit": result["unit"], **figures}


def standing_cells(result):
    ours = result["figures"]["ferry"]
    ratios = {f"ferry/{name}": spread([a / b for a, b in zip(ours, result["figures"][name])])
              for name in ("native", "mpirun")}
    return {**contestant_cells(result), **ratios, "Must": result["must"]}


def memory_cells(result):
    added = [a - b for a, b in zip(result["figures"]["ferry"], result["figures"]["mpirun"])]
    return {**contestant_cells(result), "Added": spread(added), "Must": result["must"]}


# For each kind of result: a heading, its cells, and the cost whose fall is the gain.
KINDS = {
    "standing": ("Standing cost", standing_cells, lambda result: median(costs(result))),
    "memory": ("Memory", memory_cells, lambda result: median(result["figures"]["ferry"])),
    "delay": ("Delays", delay_cells, lambda result: max(of_samples(result))),
    "loss": ("Job progress lost per drain", loss_cells,
             lambda result: max(of_samples(result)) / median(result["raw_copy_seconds"])),
    "failure": ("FAILED", lambda result: {"Error": result["error"].partition("\n")[0]}, None),
}


def cells(result, baseline):
    _, own_cells, cost = KINDS[result["kind"]]
    row = {"Measure": result["title"], "Gbit/s": result["link_gbit"], **own_cells(result)}
    if baseline and cost:
        gains = [f"{cost(earlier) / cost(result):.2f}x" for earlier in baseline
                 if all(earlier[key] == result[key] for key in ("title", "link_gbit"))]
        row["Gain over baseline"] = "".join(gains)
    return row


def table(rows):
    widths = {name: max(len(name), *(len(str(row[name])) for row in rows)) for name in rows[0]}
    lines = [{name: name for name in widths}, {name: "-" * widths[name] for name in widths}, *rows]
    padded = ((str(line[name]).ljust(widths[name]) for name in widths) for line in lines)
    return "".join(f"| {' | '.join(line)} |\n" for line in padded)


def main_numbers(results):
    for result in results:
        if result["row"] == "main" and result["kind"] == "loss":
            lost = of_samples(result)
            yield (f"**Progress lost per drain at {result['link_gbit']} Gbit/s: worst "
                   f"{max(lost):.3f} s, median {median(lost):.3f} s of {len(lost)} drains; "
                   f"raw copy {median(result['raw_copy_seconds']):.3f} s.**\n")


def render(report, baseline):
    parts = ["Commit {commit}; {cores} cores with a load of {load_at_start:.1f} at the start; "
             "Linux {kernel}.\nA drain moves 4 ranks of {state_mb} MB; T is the raw copy of those "
             "bytes. Figures are median (least-most).\n".format(**report["setting"])]
    for kind, (heading, _, _) in KINDS.items():
        if rows := [cells(each, baseline) for each in report["results"] if each["kind"] == kind]:
            parts += [f"### {heading}\n", table(rows)]
    return "\n".join([*parts, *main_numbers(report["results"])])
