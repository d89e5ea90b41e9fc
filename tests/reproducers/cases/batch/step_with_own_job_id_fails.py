from batch_site import CONTROL, HEADER, require, site_of

SCRIPT = HEADER + """srun true
srun --jobid $SLURM_JOB_ID sh -c 'touch ran.$SLURM_PROCID'
date
"""

with site_of(2) as site:
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    count = len(list(site.user.home.glob("ran.*")))
    require(outcome == "COMPLETED 0:0" and count == 4, f"the job is {outcome}, and {count} of 4 tasks have run")
