"""A scenario and a seed give a plan: the cluster, the program and the actors of one job."""

import random

# These fill SCENARIOS.
from . import clauses, dying, endurance, full_nodes, launchers, maintenance, moves, site, trials, whole_nodes
from . import hardware, waves
from .common import SCENARIOS

MPIS = ["openmpi4", "mpich", "intel", "openmpi5"]


def make_plan(name, seed, mpis, method=None, short=False):
    rng = random.Random(f"{name} {seed}")
    plan = dict(scenario=name, seed=seed, mpi=rng.choice(["openmpi4", *MPIS]), nobody=rng.random() < 0.6, ssh=False,
                own_directories=rng.random() < 0.5, shared_home=rng.random() < 0.5, cloned_disks=rng.random() < 0.5,
                own_kernels=rng.random() < 0.5, second_disks=False, detached=False, unbound=rng.random() < 0.8,
                slots=rng.choice([None, 6]), node_timeout=60, rates=[None], options=[], wrapper="none", input=None,
                environment={}, methods=[None, None, "replay", "pre-copy", "stop-and-copy"],
                bandwidths=[None, None, 30, 200], at_once=1, power_off=0.6, racy=True, ragged=rng.random() < 0.3,
                finale=None, seconds=25, features=[], mb=1, dirty=rng.choice([100, 10]), traffic=4, big=1 << 20,
                pace=rng.choice([2000, 20000, 40000]), durations=[0.3, 1, 3, 3, 6, 11], rest=0.5,
                linger=rng.choice([0, 150]), language="c", tmpdir=None, name_servers=False, whole_packets=False,
                memory_limit=None, peak=0, after_drains=False, slurm=None, script_host=None, seat="head", nudges=0.7,
                obstacle=None, caching=False, own_cpus=False, ignored=None, subcommand="run", prefix=[], orderly=False,
                steps=0, short=short, default_timeout=False, epilogue=None, cpus=None,
                failures=["exit", "abort", "kill", "stop", "SIGINT", "SIGTERM"])
    plan.update(SCENARIOS[name](rng))
    # Ranks that work on their node's own disk share it. The others are declared free to part, in either way.
    works_locally = plan["own_directories"] or plan["tmpdir"] == "local"
    plan.setdefault("parting", None if works_locally else "independent" if seed % 4 == 3 else "accepted")
    if "windows" in plan["features"] or "passive" in plan["features"]:  # so that they stay in shared memory
        plan["parting"] = plan["parting"] and "accepted"
    if method and len(plan["methods"]) > 1:  # the limits of the others are for their own method
        plan["methods"] = [method]
    if plan["mpi"] not in mpis:
        plan["mpi"] = mpis[seed % len(mpis)]
    if plan["language"] != "c":
        plan["mpi"] = "openmpi4"
    plan["load"] = {key: plan.pop(key) for key in ("mb", "peak", "dirty", "traffic", "big", "pace", "linger", "steps")}
    plan["load"].update({"with": ",".join(plan.pop("features")), "group": plan["per_node"]})
    plan["nodes"] = [f"n{number}" for number in range(plan["active"] + plan["spares"])]
    plan.setdefault("ranks", plan["active"] * plan["per_node"])
    share, extra = divmod(plan["ranks"], plan["active"])
    plan["homes"] = [name for at, name in enumerate(plan["nodes"][: plan["active"]]) for _ in range(share + (at < extra))]
    plan["actors"] += ["watcher"] * (not plan["orderly"])
    if short:
        plan["seconds"] *= endurance.SHORT_SHARE
    return plan
