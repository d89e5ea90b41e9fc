import time

from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = (
    HEADER
    + f"""set -e
srun sh -c 'echo 100 >$SCRATCH/restart.$SLURM_PROCID'
{pause("between")}
srun sh -c 'cat $SCRATCH/restart.$SLURM_PROCID'
"""
)

with site_of(4, grace=30, settings="KillWait=3") as site:
    began = time.monotonic()
    if not CONTROL:
        site.command(
            "scontrol",
            "create",
            "reservation",
            "StartTime=now+3615",
            "Duration=60",
            "Users=root",
            "Flags=MAINT",
            "Nodes=ALL",
        ).ok()
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]", "--time=60")
    site.at("between", 30)
    time.sleep(max(0, began + 20 - time.monotonic()))
    owner = (
        site.command(
            "sbatch", "--parsable", "-powner", "-wn1", "--exclusive", "-t10", "-o/dev/null", "--wrap", "sleep infinity"
        )
        .ok()
        .stdout.strip()
    )
    require(soon(lambda: owner in site.jobs("-t", "running"), 70), "set-up: the owner has not got n1")
    queue = site.queue()
    site.go("between")
    outcome = site.end_of(job, 15)
    require(outcome == "COMPLETED 0:0", f"beside two idle nodes, the job is {outcome}: {queue}")
