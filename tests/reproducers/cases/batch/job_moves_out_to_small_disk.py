from batch_site import CONTROL, HEADER, Site, pause, require, site_of, soon

SCRIPT = HEADER + f"""#SBATCH --tmp=150M
srun sh -c '{pause("model")}; head -c 30M /dev/zero >$SCRATCH/field.$SLURM_PROCID'
"""


class UnequalSite(Site):
    @staticmethod
    def edit_settings(text):
        for index, size in enumerate((200, 200, 20)):
            text = text.replace(f"NodeHostname=host{index} ", f"NodeHostname=host{index} TmpDisk={size} ")
        return text


with site_of(3, kind=UnequalSite, settings="Prolog=/bin/true") as site:
    site.network.hosts["host2"].shell(f"mount -o remount,size=20M {site.scratch}")
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    if not CONTROL:
        soon(lambda: not site.jobs("-w", "n1"), 30)
    site.go("model")
    outcome = site.end_of(job)
    errors = [line for line in site.user.read("out").splitlines() if line.startswith("head:")]
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {errors[:1]}")
