"""Seeded sequences of shell commands, which a job's script and its rank run on the same files.

As a program: writes the script PHASE.sh for each phase, with every sequence's steps, each in its own directory.
"""
import os
import random
from pathlib import Path
from typing import NamedTuple

PHASES = ["before-move", "rank-1", "script-1", "rank-2", "script-2"]
FILES = ["log", "run/restart", "run/history", "run/old/restart", "out/history", "out/grid", "team/table"]
DIRECTORIES = ["run", "run/old", "out", "team"]

# Root runs this. out/history is a hard link. A colleague owns team, which all may write, and out/grid. Root owns input.
STAGING = """mkdir -p run/old out team input
for f in log run/restart run/history run/old/restart out/grid team/table input/forcing; do echo {name}.$f >$f; done
ln run/history out; chown -R $OWNER:$OWNER .; chown -R 0:0 input; chown -R 1234:1234 team out/grid; chmod -R a+w team"""

# F and D are a file and a directory that this side has known. G and E are such or new. V is unique to the step.
COMMANDS = """
echo {V} >{G}
echo {V} >{F}
echo {V} >>{F}
echo {V} >>{F}
echo {V} >>{G}
echo {V} 1<>{F}
seq -f {V}.%g 900 >>{G}
echo {V} >{F}.tmp && mv -fT {F}.tmp {F}
echo {V} >input/cache
rm -f {F}
rm -rf {D}
mkdir {E}
mv -fT {F} {G}
mv -fT {F} {G}
mv -fT {F} {G} && echo {V} >{F}
mv -T {D} {E}
mv -T {D} {E} && mkdir {D}
cp -T {F} {G}
cp -T --preserve=timestamps {F} {G}
cp -T input/forcing {G}
ln -fT {F} {G}
ln -fT {F} {G}
ln -sfT {V} {D}/latest
chmod +x {F}
chmod g+w {F}
chmod g+w {D}
touch -c -d 2001-02-03 {F}
setfattr -n user.step -v {V} {F}
""".strip().splitlines()


class Step(NamedTuple):
    phase: str
    command: str


class Names:
    """The names that one side knows. It cannot know those that the other makes while they are apart."""

    def __init__(self, chance, files, directories):
        self.chance, self.files, self.directories = chance, list(files), list(directories)

    def target(self, known, new):
        if self.chance.random() < 0.4:
            return self.chance.choice(known)
        known.append(new)
        return new

    def command(self, name, number):
        choose = self.chance.choice
        text = choose(COMMANDS)
        words = {"V": f"{name}.{number}", "F": choose(self.files), "D": choose(self.directories)}
        if "{G}" in text:
            words["G"] = self.target(self.files, f"{choose(self.directories)}/file{number}")
        if "{E}" in text:
            words["E"] = self.target(self.directories, f"dir{number}")
        if text.startswith("mv -T {D}"):
            self.files += [words["E"] + file[len(words["D"]):] for file in self.files
                           if file.startswith(words["D"] + "/")]
        return text.format(**words)


def sequence(seed, name, script_works):
    chance = random.Random(f"{seed} {name}")
    steps = []

    def add(phase, names, count):
        for _ in range(count):
            steps.append(Step(phase, names.command(name, len(steps))))

    rank = Names(chance, FILES, DIRECTORIES)
    add("before-move", rank, chance.randint(1, 4))
    script = Names(chance, rank.files, rank.directories)
    add("rank-1", rank, chance.randint(1, 3))
    add("script-1", script, script_works)
    add("rank-2", rank, chance.randint(0, 2))
    add("script-2", script, script_works * chance.randint(0, 1))
    return steps


def chosen_sequences():
    names = os.environ.get("ONLY", "").split() or [f"s{number:03}" for number in range(int(os.environ["SEQUENCES"]))]
    return {name: sequence(os.environ["SEED"], name, int(os.environ["SCRIPT_WORKS"])) for name in names}


def shell_text(directory, steps):
    """Prints the status of each step."""
    return f"cd {directory} || exit\n" + "".join(f"{step.command}; echo $?\n" for step in steps) + "cd ..\n"


if __name__ == "__main__":
    sequences = chosen_sequences()
    Path("staging.sh").write_text("".join(
        f"mkdir {name}; cd {name}\n{STAGING.format(name=name)}\ncd ..\n" for name in sequences))
    for phase in PHASES:
        Path(f"{phase}.sh").write_text("".join(
            shell_text(name, [step for step in steps if step.phase == phase]) for name, steps in sequences.items()))
