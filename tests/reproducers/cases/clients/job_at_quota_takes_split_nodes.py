from accounted_site import AccountedSite
from batch_site import CONTROL, HEADER, require, site_of


class LimitedSite(AccountedSite):
    accounts = ("modify account lab set GrpTRES=node=4",)


with site_of(6, kind=LimitedSite) as site:
    site.command("scontrol", "update", "PartitionName=all", "State=DOWN").ok()
    job = site.sbatch(HEADER + "srun hostname\n", "--nodes=3", plain=CONTROL)
    site.sbatch(HEADER + "sleep infinity\n", plain=True, name="other")
    site.command("scontrol", "update", "PartitionName=all", "State=UP").ok()
    outcome = site.end_of(job, 60)
    require(outcome == "COMPLETED 0:0", f"after 60 s the job is {outcome}: {site.queue()}")
