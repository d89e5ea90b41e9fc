from batch_site import HEADER, pause, require, site_of
from container import EXEC, MAKE_IMAGE

SCRIPT = f"""{HEADER}{MAKE_IMAGE}mkdir saved
srun sh -c 'mkdir -p $SCRATCH/job; echo mesh >$SCRATCH/mesh.$SLURM_PROCID; echo old >$SCRATCH/job/day.$SLURM_PROCID'
srun {EXEC} --bind $SCRATCH/job image sh -c '{pause("model-$SLURM_PROCID")}; echo new >$SCRATCH/job/day.$SLURM_PROCID'
srun sh -c 'cat $SCRATCH/mesh.$SLURM_PROCID $SCRATCH/job/day.$SLURM_PROCID >saved/$SLURM_PROCID'
"""

with site_of(3) as site:
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]")
    site.at("model-3")
    require("no rank can move" not in site.user.read("out"), f"set-up: {site.user.read('out')}")
    site.preempt("n1")
    for rank in range(4):
        site.go(f"model-{rank}")
    outcome = site.end_of(job)
    saved = [site.user.read(f"saved/{rank}") for rank in range(4)]
    require((outcome, saved) == ("COMPLETED 0:0", ["mesh\nnew\n"] * 4),
            f"the job is {outcome}, and has saved {saved}: {site.user.read('out')}")
