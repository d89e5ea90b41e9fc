"""What the job's script finds on the nodes' own disks, and what it has put there."""

import hashlib
import os
import random
import time

from .lab import shell

INPUTS = 48


def stage(directory, node, plan, uid):
    """Each node has its own contents under the same names. A spare also has a name that no first node has."""
    rng = random.Random(f"{plan['seed']} {node}")
    names = [*(f"input.{number}" for number in range(INPUTS)), "result.0", *["decoy.0"] * (node not in plan["homes"])]
    for place in range(plan["per_node"]):
        (directory / f"estate/{place}").mkdir(parents=True)
        for name in names:
            (directory / f"estate/{place}/{name}").write_bytes(rng.randbytes(rng.choice([0, 100, 5000, 70000])))
    shell(f"chown -R {uid}:{uid} {directory}/estate; sync -f {directory}")


def describe(path):
    if path.is_symlink():
        return f"link to {os.readlink(path)}"
    if not path.is_file():
        return "directory" if path.is_dir() else "special"
    data = path.read_bytes()
    return f"{len(data)} bytes, {hashlib.sha1(data).hexdigest()[:12]}, begins {data[:8].hex()}"


def tree(top):
    paths = [top / parent / name for parent, below, files in os.walk(top) for name in below + files]
    return {str(path.relative_to(top)): describe(path) for path in paths}


def note_trees(job, when):
    """Of the working directory, on each node that has power."""
    trees = {}
    for name in job.nodes:
        with job.hosts[name].lock:
            if job.hosts[name].init:
                trees[name] = tree(job.hosts[name].path(job.lab.directory))
    if job.plan["slurm"] == "ferry sbatch" and when != "staged":  # a node's files go to the machine that relieves it
        trees = {job.plan["homes"][rank]: trees[name] for rank, name in job.places().items()}
    job.note("trees", when=when, trees=trees)


def restart_agents(job, empty=()):
    """Those nodes come back with an empty disk, and the others with theirs."""
    for name in job.nodes:
        if not job.hosts[name].init:
            job.hosts[name].boot(empty_disk=name in empty)
            job.note("power-on", node=name, empty_disk=name in empty)
        if name not in job.services or job.services[name].poll() is not None:
            if not job.hosts[name].having("agent"):
                job.start_service(name)


def recover(job, by_names=False):
    where = [*job.launch_words, "--local-dir", job.lab.directory] if by_names else []
    began = time.time()
    while True:  # a standing agent that has missed the job's end may be busy for a while
        event = job.command("recover", *where, wants_json=False)
        if event["status"] == 0 or time.time() > began + 30:
            break
        time.sleep(2)
    event["due"] = 0
    if "`ferry recover --drop-copies` removes the copy" in event["errors"]:  # as after SIGTERM to a first node
        job.command("recover", "--drop-copies", *where, wants_json=False)["due"] = 0
    if job.plan["own_directories"]:
        note_trees(job, "recovered")
