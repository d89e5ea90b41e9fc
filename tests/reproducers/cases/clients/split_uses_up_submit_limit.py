from accounted_site import AccountedSite
from batch_site import CONTROL, HEADER, require, site_of, soon

SCRIPT = HEADER + """srun true
sbatch --dependency=afterok:$SLURM_JOB_ID --wrap 'touch next'
"""


class LimitedSite(AccountedSite):
    accounts = ("modify qos normal set MaxSubmitJobsPerUser=3",)


with site_of(3, kind=LimitedSite) as site:
    outcome = site.end_of(site.sbatch(SCRIPT, "--nodes=3", plain=CONTROL), 60)
    has_next = soon((site.user.home / "next").exists, 20)
    require(has_next, f"the job is {outcome}, and the next segment has not run: {site.user.read('out')}")
