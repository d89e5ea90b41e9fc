from batch_site import CONTROL, HEADER, pause, require, site_of
from container import EXEC, MAKE_IMAGE

SCRIPT = f"""{HEADER}{MAKE_IMAGE}mkdir saved
srun sh -c 'echo result >$SCRATCH/result.$SLURM_PROCID'
srun {EXEC} {"--bind $SCRATCH" * CONTROL} image sh -c '{pause("model-$SLURM_PROCID")}'
srun sh -c 'cp $SCRATCH/result.$SLURM_PROCID saved'
"""

with site_of(3) as site:
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]")
    site.at("model-3")
    require("no rank can move" not in site.user.read("out"), f"set-up: {site.user.read('out')}")
    site.preempt("n1")
    for rank in range(4):
        site.go(f"model-{rank}")
    outcome = site.end_of(job)
    saved = [site.user.read(f"saved/result.{rank}") for rank in range(4)]
    require(saved == ["result\n"] * 4, f"the job is {outcome}, and has saved {saved}")
