"""A shared site: users run unchanged scripts while owners, DRAINs and time limits take their nodes.

`make site` runs the long form, in which as many nodes are taken at once as there are free ones.
There, all users but the first also have a step beside the model and a task that ends early, and some run two jobs
that share nodes.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event, Lock

import pytest

from harness import example, wait_until
from harness.shared_site import GRACE_SECONDS, SharedSite

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and network namespaces need root"),
              pytest.mark.privileged]

NODES_PER_JOB, FREE_NODES = 2, 2

SCRIPT = """#!/bin/bash
#SBATCH --nodes={nodes} --ntasks-per-node=1 --time=60
#SBATCH --output=out-%j --error=err-%j
set -e
export WORK=$SCRATCH/$SLURM_JOB_ID
srun sh -c 'mkdir $WORK; cd $WORK; echo input $SLURM_PROCID >restart0; echo mesh $SLURM_PROCID >mesh'
for segment in 1 2 3; do
    {runs}
    echo segment $segment is done
    sleep 2
done
mkdir results-$SLURM_JOB_ID
srun sh -c 'cp -r $WORK results-$0/$SLURM_PROCID; rm -r $WORK' $SLURM_JOB_ID
exit 3
"""

MODEL_ALONE = "mpirun -np $SLURM_NTASKS ./segment $segment"
MODEL_AND_STEPS = f"""srun --overlap sh -c 'sleep 2; echo beside $0 >>$WORK/notes' $segment &
    {MODEL_ALONE}
    wait $!
    srun sh -c 'echo task $0 >>$WORK/notes; sleep $((3 * (SLURM_PROCID == $0 % 2)))' $segment"""

SEGMENT = """#!/bin/sh
set -e
cd $WORK
last=restart$(($1 - 1))
cat $last mesh >restart$1
{model} --rate 100 --steps {steps} >>restart$1
cksum restart$1 >>log
rm $last
"""


def result_of(site, user, job):
    outcome = wait_until(lambda: time.sleep(1) or site.outcome_of(job), f"job {job} to end", timeout=900)
    top = user.home / f"results-{job}"
    files = {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}
    return outcome, user.read(f"out-{job}"), files


def find_victims(site):
    """The nodes and their allocations, but not those of a script that is at its end."""
    rows = [line.split() for line in site.command("squeue", "-hp", "all", "-t", "running", "-o", "%N %A %j %U")
            .ok().stdout.splitlines()]
    users = {str(user.uid): user for user in site.users}
    found = []
    for node, member, name, uid in rows:
        _, job, role = name.split("-")
        if role and not (users[uid].home / f"results-{job}").exists():
            found.append((node, member))
    return found


def take(site, cause, wipes, node, member):
    began = time.monotonic()
    if cause == "owner":
        owner = site.claim(node)
        wait_until(lambda: owner in site.jobs("-t", "running"), f"the owner to get {node}", timeout=GRACE_SECONDS)
        site.set_state(node, "DRAIN")
        site.command("scancel", owner).ok()
    elif cause == "time limit":
        site.command("scontrol", "update", f"JobId={member}", f"EndTime=now+{GRACE_SECONDS}")
        assert not wait_until(lambda: site.outcome_of(member), f"job {member} to end").startswith("TIMEOUT")
    site.set_state(node, "DRAIN")
    site.switch_off_and_on(node, wipes)
    return time.monotonic() - began


def test_every_script_ends_as_it_does_without_ferry(ferry, request, record_property):
    users, takes, seed = (request.config.getoption(f"--site-{name}") for name in ("users", "takes", "seed"))
    jobs_of_users = [2 if index % 4 == 1 else 1 for index in range(users)]
    site = ferry.own(SharedSite(ferry, sum(jobs_of_users) * NODES_PER_JOB + FREE_NODES, users,
                                hardware=f"CPUs={max(jobs_of_users)}"))
    first = site.users[0]
    for user in site.users:
        user.write("job", SCRIPT.format(nodes=NODES_PER_JOB, runs=MODEL_ALONE if user is first else MODEL_AND_STEPS))
        user.write("segment", SEGMENT.format(model=example("traffic"), steps=300))
    results = {}
    for user, files in zip(site.users, (3, 4), strict=False):
        results[user] = result_of(site, user, user.command("sbatch", "--parsable", "job").ok().stdout.strip())
        assert results[user][0] == "FAILED 3:0" and len(results[user][2]) == files * NODES_PER_JOB, site.errors()
    enough = Event()

    def use_site(user, options):
        count, expected = 0, results[first if user is first else site.users[1]]
        try:
            while not enough.is_set():
                job = user.ferry_sbatch("--script-partition=service", *options, "job")
                assert result_of(site, user, job) == expected, user.read(f"err-{job}")
                count += 1
        finally:
            enough.set()
        return count

    chance, causes = random.Random(seed), ["owner", "DRAIN", "time limit"]
    choosing, being_taken = Lock(), set()

    def choose_victim():
        with choosing:
            victims = [victim for victim in find_victims(site) if victim[0] not in being_taken]
            victim = victims and chance.choice(victims)
            being_taken.update(victim[:1])
            return victim

    def take_one(number):
        if enough.wait(chance.uniform(0, 3)):  # so that the takes meet every part of a script
            return
        victim = wait_until(lambda: enough.is_set() or choose_victim(), "a script with nodes")
        if enough.is_set():
            return
        cause = causes[number % len(causes)]
        seconds = take(site, cause, chance.random() < 0.5, *victim)
        being_taken.remove(victim[0])
        print(f"take {number + 1}: {cause} of {victim[0]}, free after {seconds:.0f} s", flush=True)

    with ThreadPoolExecutor(sum(jobs_of_users)) as pool, ThreadPoolExecutor(min(users, FREE_NODES)) as takers:
        scripts = [pool.submit(use_site, user, ["--exclusive"] if jobs == 1 else [])
                   for user, jobs in zip(site.users, jobs_of_users, strict=True) for _ in range(jobs)]
        try:
            list(takers.map(take_one, range(takes)))
        finally:
            enough.set()
        ended = sum(script.result() for script in scripts)
    wait_until(lambda: not site.jobs(), "no allocation to be left")
    record_property("tally", {"nodes taken": takes, "scripts": ended})
