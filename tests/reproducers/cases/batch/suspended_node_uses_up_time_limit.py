from batch_site import CONTROL, HEADER, Site, pause, require, site_of


class SuspendingSite(Site):
    @staticmethod
    def edit_settings(text):
        return text.replace("PreemptMode=CANCEL", "PreemptMode=SUSPEND,GANG\nSelectTypeParameters=CR_Core")


with site_of(2, kind=SuspendingSite, grace=0, settings="KillWait=3") as site:
    job = site.sbatch(HEADER + f"srun sh -c 'touch at-$SLURM_PROCID; {pause('model')}'\n", "--time=1", plain=CONTROL)
    site.at("3")
    owner = site.preempt("n1")
    site.end_of(job, 110)  # Slurm looks at time limits every 30 s
    site.command("scancel", owner).ok()
    site.go("model")
    outcome = site.end_of(job, 60)
    require(outcome == "COMPLETED 0:0", f"after the owner has gone the job is {outcome}")
