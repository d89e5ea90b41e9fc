"""Random histories of a model and its script, each in a directory of its own, under ferry and in a plain directory.

The script touches only files that its node has in the model's last version, so both trees must end equal.
histories.sh runs this once for each step: histories.py SEED HOME PLAIN STEP. The state lies in a file between steps.
"""

import os
import pickle
import random
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

seed, home, plain, step = sys.argv[1:]
AS_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
COUNT = int(os.environ.get("COUNT", "40"))
NAMES = ["a", "b", "d/c", "d/e"]
AS_DIRECTORIES = bool(os.environ.get("AS_DIRECTORIES"))  # each name is a directory with files in it
SCRIPT_STEPS = os.environ.get("SCRIPT_STEPS", "cp ln mv gzip rm edit append").split()
STATE = Path(f"{plain}.state")


@dataclass
class History:
    log: list = field(default_factory=list)
    has: set = field(default_factory=set)  # the model's names
    fresh: set = field(default_factory=set)  # that it has written since the drain
    taken: set = field(default_factory=set)  # that the script has freed
    frozen: set = field(default_factory=set)  # that the script has changed


if STATE.exists():
    rng, histories, texts = pickle.loads(STATE.read_bytes())
else:
    rng, histories, texts = random.Random(int(seed)), [History() for _ in range(COUNT)], []


def text():
    texts.append(f"v{len(texts)}" + "x" * rng.randrange(3))
    return texts[-1]


def model_command(kind, name, other):
    if AS_DIRECTORIES:

        def fill(place):
            return f"mkdir -p {place}; echo {text()} >{place}/x; echo {text()} >{place}/y"

        return {
            "replace": f"{fill('tmp')}; rm -rf {name}; mv tmp {name}",
            "write": fill(name),
            "append": f"echo {text()} >>{name}/z",
            "rename": f"rm -rf {other}; mv {name} {other}",
            "remove": f"rm -rf {name}",
            "rotate": f"rm -rf {other}; mv {name} {other}; {fill(name)}",
        }[kind]
    return {
        "replace": f"echo {text()} >tmp; mv tmp {name}",
        "write": f"echo {text()} >{name}",
        "append": f"echo {text()} >>{name}",
        "rename": f"mv {name} {other}",
        "remove": f"rm -f {name}",
        "rotate": f"mv {name} {other}; echo {text()} >{name}",
    }[kind]


def model_step(_, history):
    name, other = rng.sample(NAMES, 2)
    has = name in history.has - history.taken
    kind = rng.choice(["replace", "replace", "write", "append", "rename", "rotate", "remove"])
    if name in history.frozen or (kind in ("rename", "rotate") and other in history.frozen):
        return None
    if (kind in ("append", "rename", "rotate") and not has) or (kind == "write" and name in history.taken):
        kind = "replace"
    written = {"rename": {other}, "rotate": {name, other}, "remove": set()}.get(kind, {name})
    if kind in ("rename", "remove"):
        history.has.discard(name)
    history.has |= written
    history.fresh |= written
    history.taken -= written
    return model_command(kind, name, other)


def tree(top):
    return {str(path.relative_to(top)): "a directory" if path.is_dir() else read(path) for path in top.rglob("*")}


def read(path):
    if path.is_dir():
        return tree(path)
    return path.read_bytes() if path.exists() else None


def script_command(kind, name, kept):
    if AS_DIRECTORIES:
        return {
            "cp": f"cp -r {name} {kept}",
            "ln": f"cp -al {name} {kept}",
            "mv": f"mv {name} {kept}",
            "rm": f"rm -r {name}",
            "gzip": f"cp -r {name} {kept}; rm -r {name}",
            "edit": f"mv {name}/x {name}/x.gz",
            "append": f"echo more >{name}/sum",
        }[kind]
    return {
        "cp": f"cp {name} {kept}",
        "ln": f"ln {name} {kept}",
        "mv": f"mv {name} {kept}",
        "rm": f"rm {name}",
        "gzip": f"cp {name} {kept}; rm {name}",
        "edit": f"sed -i s/v/edited/ {name}",
        "append": f"echo more >>{name}",
    }[kind]


def script_step(directory, history):
    free = (history.has & history.fresh) - history.taken - history.frozen
    names = [name for name in sorted(free) if read(Path(home, directory, name)) == read(Path(plain, directory, name))]
    if not names:
        return None
    name, kind, kept = rng.choice(names), rng.choice(SCRIPT_STEPS), f"kept/{text()}"
    if Path(plain, directory, name).stat().st_nlink > 1 and kind != "cp" and not AS_DIRECTORIES:
        return None
    if kind in ("mv", "gzip", "rm"):
        history.taken.add(name)
    elif kind in ("edit", "append"):
        history.frozen.add(name)
    return script_command(kind, name, kept)


def batch(who, choose):
    lines = []
    for index, history in enumerate(histories):
        for _ in range(rng.randrange(3)):
            if command := choose(f"s{index}", history):
                history.log.append(f"{who}: {command}")
                lines.append(f"(cd s{index}; {command})")
    commands = "\n".join(lines)
    subprocess.run([*AS_USER, "sh", "-ec", commands], cwd=plain, check=True)
    return commands


def check():
    wrong = 0
    for index, history in enumerate(histories):
        right, found = tree(Path(plain, f"s{index}")), tree(Path(home, f"s{index}"))
        if right != found:
            wrong += 1
            names = sorted(name for name in right | found if right.get(name) != found.get(name))
            differences = "; ".join(f"{name} is {found.get(name)}, not {right.get(name)}" for name in names)
            print(f"s{index}:", " | ".join(history.log), "\n   ", differences)
    print(wrong, "of", COUNT, "differ")


if step == "directories":
    print("mkdir -p", *(f"s{index}/d s{index}/kept" for index in range(COUNT)))
elif step == "model":
    print(batch("model", model_step))
elif step == "script":
    print(batch("script", script_step))
elif step == "check":
    check()
elif step == "logs":
    for number, each in enumerate(histories):
        print(f"s{number}:", " | ".join(each.log))
else:
    for each in histories:
        each.log.append(step.upper())
        if step == "drain":
            each.fresh.clear()
STATE.write_bytes(pickle.dumps((rng, histories, texts)))
