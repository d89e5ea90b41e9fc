"""Holds each sequence of generated.sh against plain shells, and prints its outcome.

Arguments: ferry's last status, and the command that makes a shell the job's user's.
"""
import itertools
import os
import re
import subprocess
import sys
from pathlib import Path

from sequences import chosen_sequences, shell_text

STATUS, AS_USER = int(sys.argv[1]), sys.argv[2:]
CONTENTS = re.compile(r"'[^']+'|\d+B:\w+")


def by_directory(listing):
    """Splits the output of tree.py into a tree for each top directory."""
    trees = {}
    for line in listing.splitlines():
        path, entry = line.split(": ", 1)
        top, _, below = path.partition("/")
        trees.setdefault(top, {})[below] = entry.replace(f"= {top}/", "= ")
    return trees


def plain_trees(orders):
    """Maps each sequence to the trees that a plain shell leaves, one for each of its orders of steps."""
    runs = {f"{name}.{index}": steps for name in orders for index, steps in enumerate(orders[name])}
    staging = "rm -rf plain/runs; mkdir plain/runs\n" + "".join(
        f"cp -a plain/staged/{run.split('.')[0]} plain/runs/{run}\n" for run in runs)
    subprocess.run(["sh", "-e"], input=staging, text=True, check=True)
    subprocess.run([*AS_USER, "sh"], input="".join(itertools.starmap(shell_text, runs.items())),
                   cwd="plain/runs", text=True, check=True, capture_output=True)
    trees = by_directory(subprocess.check_output(os.environ["LIST"], shell=True, cwd="plain/runs", text=True))
    return {name: [trees[f"{name}.{index}"] for index in range(len(orders[name]))] for name in orders}


def interleavings(steps):
    """The script does not wait for the rank, so mpirun could give any of these orders."""
    before, rank, script = ([step for step in steps if step.phase.startswith(side)]
                            for side in ("before", "rank", "script"))
    for places in itertools.combinations(range(len(rank) + len(script)), len(script)):
        order = list(rank)
        for place, step in zip(places, script, strict=True):
            order.insert(place, step)
        yield before + order


def stages_of_rank(steps):
    """The steps that the rank has taken at each moment, without the script's."""
    own = [step for step in steps if not step.phase.startswith("script")]
    return [own[:count + 1] for count, step in enumerate(own) if step.phase.startswith("rank")]


def versions(tree):
    return set(CONTENTS.findall("\n".join(tree.values()).replace("''", "")))


def without_link(entry):
    return entry and re.sub(r" = \S+", "", entry)


def without_owner(entry):
    return re.sub(r" \d+:\d+", "", entry, count=1)


class Sequence:
    def __init__(self, name, steps, plain):
        self.name, self.steps, self.plain = name, steps, plain
        self.staged, self.left, self.rank, self.script, found = (VIEWS[view].get(name, {}) for view in VIEWS)
        # What a damaged disk had may be put aside.
        self.found = {path: entry for path, entry in found.items() if SCRIPT_WORKS or ".before-ferry-" not in path}

    def lost(self):
        """Each side's new versions must remain, and the old ones that neither has given up.

        An early copy is not the script's.
        """
        left, rank, script = versions(self.left), versions(self.rank), versions(self.script)
        copied = versions({path: entry for tree in RANK_ALONE[self.name] for path, entry in self.script.items()
                           if versions({path: tree.get(path, "")}) == versions({path: entry})})
        written = script - (copied - versions(self.plain))
        return (((rank | written) - left) | (rank & script & versions(self.plain) & self.with_a_name())) - KEPT

    def with_a_name(self):
        """The versions that both sides have left under one name, or that either has given a new name.

        A version with two names is given up if each side removes or overwrites one of them.
        """
        named = set()
        for path in {*self.rank, *self.script}:
            left, rank, script = (versions({path: side.get(path, "")}) for side in (self.left, self.rank, self.script))
            named |= (rank & script) | ((rank | script) - left)
        return named

    def is_reported(self):
        """The status is the whole job's, so it counts only for a sequence that ferry points to."""
        return STATUS != 0 and (f"/{self.name}/" in SAID or any(".ferry-" in path for path in self.found))

    def outlasts_removal(self, path):
        """What one side has changed, renamed or made stays, though the other has taken its old name away."""
        contents = versions({path: self.found[path]})
        old_names = [name for name, entry in self.left.items() if contents & versions({name: entry})]

        def is_removed(side):
            return any(name in self.left and name not in side
                       for name in [path, *old_names, *map(str, Path(path).parents)])

        def has_it(side):
            """An ordinary user's rank renames its own copy of a colleague's file, and the return the original."""
            seen, found = without_link(side[path]), without_link(self.found[path])
            originals = [without_link(self.left[name]) for name in old_names]
            is_original = AS_USER and side is self.rank and found in originals
            return seen == found or (is_original and without_owner(seen) == without_owner(found))

        return any(is_removed(remover) and path in changer and
                   without_link(self.left.get(path)) != without_link(changer[path]) and has_it(changer)
                   for remover, changer in [(self.rank, self.script), (self.script, self.rank)])

    def is_restored(self, path):
        """A removal at home may be a loss: of the job's output, or of anything on a node with a new agent."""
        is_output = self.left.get(path) != self.staged.get(path)
        return ((is_output or HAS_NEW_AGENT) and path in self.left and path not in self.script and
                without_link(self.rank.get(path)) == without_link(self.found[path]))

    def differences(self, plain, excuses):
        stay = {str(name) for path in self.found if any(excuse(path) for excuse in excuses)
                for name in [path, *(parent for parent in Path(path).parents if str(parent) not in plain)]}
        right, found = self.comparable(plain, stay), self.comparable(self.found, stay)
        return [f"{path}: {found.get(path)} in place of {right.get(path)}"
                for path in sorted({*right, *found}) if right.get(path) != found.get(path)]

    def comparable(self, tree, left_out):
        """An ordinary user cannot give a restored file to its old owner."""
        is_owner_lost = AS_USER and (FAULT == "empty_disk" or any(
            " 1234:" in entry and path not in self.script for path, entry in self.left.items()))
        entries, first_names = {}, {}
        for path in sorted(tree.keys() - left_out):
            link = re.search(r" = (\S+)", tree[path])
            first = first_names.setdefault(link[1] if link else path, path)
            entry = without_link(tree[path]) + ("" if first == path else f" = {first}")
            entries[path] = without_owner(entry) if is_owner_lost else entry
        return entries

    def outcome(self, other_trees):
        if self.lost():
            return "LOST", sorted(self.lost())
        if self.found == self.plain:
            return "equal", []
        if self.is_reported():
            return "reported", []
        for outcome, excuses in [("equal-in-another-order", []), ("change-outlasts-removal", [self.outlasts_removal]),
                                 ("removed-file-restored", [self.outlasts_removal, self.is_restored])]:
            fewest = min((self.differences(tree, excuses) for tree in other_trees), key=len)
            if not fewest:
                return outcome, []
        return "WRONG", fewest


SCRIPT_WORKS = os.environ["SCRIPT_WORKS"] == "1"
FAULT = os.environ["FAULT"]
HAS_NEW_AGENT = FAULT not in ("none", "unmounted")
VIEWS = {view: by_directory(Path(f"{view}.tree").read_text())
         for view in ("staged", "left", "rank", "script", "found")}
KEPT = versions({"": Path("kept.tree").read_text()})
SAID = Path("said").read_text()

steps_of = chosen_sequences()
in_order = plain_trees({name: [steps] for name, steps in steps_of.items()})
RANK_ALONE = plain_trees({name: stages_of_rank(steps) for name, steps in steps_of.items()})
sequences = [Sequence(name, steps, in_order[name][0]) for name, steps in steps_of.items()]
reordered = plain_trees({one.name: list(interleavings(one.steps)) for one in sequences
                         if one.found != one.plain and not one.is_reported()})
for one in sequences:
    outcome, details = one.outcome(reordered.get(one.name))
    print(one.name, outcome, *details[:1])
    if details:
        print(*(f"    {line}" for line in [*map(": ".join, one.steps), *details]), sep="\n")
