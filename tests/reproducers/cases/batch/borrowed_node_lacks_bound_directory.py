from batch_site import CONTROL, HEADER, pause, require, site_of
from container import EXEC, MAKE_IMAGE

SCRIPT = f"""{HEADER}{MAKE_IMAGE}mkdir saved
srun mkdir -p $SCRATCH/job
srun {EXEC} --bind $SCRATCH{"" if CONTROL else "/job"} image \\
  sh -c '{pause("model-$SLURM_PROCID")}; echo result >$SCRATCH/job/result.$SLURM_PROCID'
srun sh -c 'cp $SCRATCH/job/result.$SLURM_PROCID saved'
"""

with site_of(3, grace=40) as site:
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]")
    site.at("model-3")
    require("no rank can move" not in site.user.read("out"), f"set-up: {site.user.read('out')}")
    site.preempt("n1")
    for rank in range(4):
        site.go(f"model-{rank}")
    outcome = site.end_of(job)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {site.user.read('out').splitlines()[1:2]}")
