from accounted_site import AccountedSite
from batch_site import CONTROL, HEADER, require, site_of

LIMIT = "MaxTime=1-0" if CONTROL else "QOS=day"


class LimitedSite(AccountedSite):
    accounts = ("add qos day MaxWall=1-0",)
    edit_settings = staticmethod(lambda text: text.replace("PartitionName=all ", f"PartitionName=all {LIMIT} "))


with site_of(3, kind=LimitedSite) as site:
    outcome = site.end_of(site.sbatch(HEADER + "srun hostname\n", "--script-partition=service", "--time=9-0"), 60)
    require(outcome == "COMPLETED 0:0", f"after 60 s on an idle site the job is {outcome}: {site.queue()}")
