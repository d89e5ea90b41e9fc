from pathlib import Path

from batch_site import CONTROL, HEADER, Site, pause, require, site_of, soon

SCRIPT = HEADER + f"""export WORK=/mnt/jobs/$SLURM_JOB_ID
srun sh -c 'echo result >$WORK/part.$SLURM_PROCID; {pause("model")}'
cp -r $WORK saved
"""
PROGRAMS = {
    "Prolog": "/usr/bin/install -d -o $SLURM_JOB_UID /mnt/jobs/$SLURM_JOB_ID",
    "Epilog": "/bin/rm -rf /mnt/jobs/$SLURM_JOB_ID",
}


class SiteWithJobDirectories(Site):
    @staticmethod
    def edit_settings(text):
        for name, command in PROGRAMS.items():
            Path("/mnt", name).write_text(f"#!/bin/sh\n{command}\n")
            Path("/mnt", name).chmod(0o755)
            text += f"\n{name}=/mnt/{name}\n"
        return text


with site_of(3, kind=SiteWithJobDirectories) as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    if not CONTROL:
        soon(lambda: site.state_of("n1") == "idle", 30)
    site.go("model")
    outcome = site.end_of(job)
    saved = len(list(site.user.home.glob("saved/part.*")))
    require(outcome == "COMPLETED 0:0" and saved == 4, f"the job is {outcome}, and has saved {saved} parts of 4")
