"""Compares a run with moves against the undisturbed one, and shrinks a program that fails."""

import itertools
import re
import textwrap
from collections import Counter

# Failing closed must not mean never moving. A smaller sample proves nothing either way.
MOVED_SHARE_MIN = 0.8
SAMPLE_SIZE_MIN = 50


def differing_words(one, other):
    """Their names, without the values: for "size=3" and "size=4" it is "size"."""
    words = set(one.partition(":")[2].split()) ^ set(other.partition(":")[2].split())
    return " ".join(sorted({general_form(word.partition("=")[0]) for word in words}))


def first_difference(expected, found):
    """Where two logs part, with the operation that wrote those lines."""
    operation = ""
    for one, other in itertools.zip_longest(expected, found, fillvalue="  (the end)"):
        operation = operation if one.startswith("  ") else one.partition(":")[0]
        if one != other and not one.startswith("  ") and other.startswith("  "):
            return f"the log has a further line: {differing_words('', other)}\n{other}"
        if one != other:
            return (f"the logs differ in: {differing_words(one, other)}\nat: {operation}\n"
                    f"undisturbed: {one}\nwith moves:  {other}")
    return ""


def differing_file(expected, found):
    for path in sorted(expected.keys() | found.keys()):
        if expected.get(path) != found.get(path):
            return (f"the files differ at the end\nundisturbed: {path} {expected.get(path)}\n"
                    f"with moves:  {path} {found.get(path)}")
    return ""


def changed_spare(expected, found):
    """The other nodes must end as if no rank had been there: with their staged input, and nothing else."""
    for node, path in sorted(expected.on_spares.keys() | found.on_spares.keys()):
        if (text := found.on_spares.get((node, path))) != expected.on_spares.get((node, path)):
            return f"a spare's disk has changed\n{node}: {path} {text}"
    return ""


def compare(expected, found):
    """What is wrong, or nothing. The first line names the kind of failure."""
    if expected.death:
        return f"the undisturbed job died\n{expected.death}"
    if found.death:
        return f"the job died\n{found.death}"
    return (first_difference(expected.log, found.log) or differing_file(expected.files, found.files)
            or changed_spare(expected, found))


def kind_of(failure):
    return failure.partition("\n")[0]


def shrink(lines, still_fails):
    """Delta debugging: deletes ever smaller runs of lines for as long as the program fails."""
    length = len(lines)
    while length > 1:
        length = (min(length, len(lines)) + 1) // 2
        for start in reversed(range(0, len(lines), length)):
            shorter = lines[:start] + lines[start + length:]
            lines = shorter if still_fails(shorter) else lines
    return lines


def general_form(reason):
    """A reason without its paths, nodes and numbers, to count by."""
    reason = re.sub(r"(?<!\w)/[^\s,;:]*( \(deleted\))?", "PATH", reason)
    return re.sub(r"\b(0x)?[0-9a-f]*\d[0-9a-f.]*\b", "N", re.sub(r"host\d", "NODE", reason))[:150]


def count_outcomes(moves):
    return Counter("moves committed" if move["outcome"] == "committed"
                   else f"not moved: {general_form(move['reason'])}" for move in moves)


def print_tally(tally):
    """A reason's share is that of all attempts to move."""
    outcomes = {what for what in tally if what.startswith(("moves committed", "not moved"))}
    attempts = sum(tally[what] for what in outcomes)
    for what, count in tally.most_common():
        print(f"{count:8} {f'{count / attempts:.1%}' if what in outcomes else '':>6} {what}")


def too_few_moved(tally, what):
    if tally[what] < SAMPLE_SIZE_MIN or tally[f"{what} that moved"] >= MOVED_SHARE_MIN * tally[what]:
        return ""
    return f"FAILED: fewer than {MOVED_SHARE_MIN:.0%} of the {what} moved"


def report(title, text):
    print(f"{title}\n{textwrap.indent(text, '    ')}", flush=True)
