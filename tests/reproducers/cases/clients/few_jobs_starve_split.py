from accounted_site import AccountedSite
from batch_site import CONTROL, HEADER, require, site_of


class LimitedSite(AccountedSite):
    accounts = ("modify qos normal set MaxJobsPerUser=2",)


with site_of(3, kind=LimitedSite) as site:
    outcome = site.end_of(site.sbatch(HEADER + "srun hostname\n", "--nodes=3", plain=CONTROL), 60)
    require(outcome == "COMPLETED 0:0", f"after 60 s on an idle site the job is {outcome}: {site.queue()}")
    outcome = site.end_of(site.sbatch(HEADER + "srun true; squeue >queue\n", plain=CONTROL), 60)
    require(CONTROL or " R " in site.user.read("queue").partition("ferry-")[2], "a job of two nodes was not split")
