import time

from batch_site import CONTROL, HEADER, Site, pause, require, site_of

SCRIPT = HEADER + f"{pause('staged')}\nsrun hostname\n"


class PrologSite(Site):
    def edit_settings(self, text):
        prolog = self._directory / "prolog"
        prolog.write_text(f"#!/bin/sh\n{pause('prolog')}\n")
        prolog.chmod(0o755)
        return text + f"\nTaskProlog={prolog}\n"


with site_of(3, kind=PrologSite) as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("prolog", 30)
    site.command("sh", "-c", "kill -STOP $(cat $SLURM_TEST/slurmctld.pid)").ok()
    site.go("prolog")
    time.sleep(25)
    site.command("sh", "-c", "kill -CONT $(cat $SLURM_TEST/slurmctld.pid)").ok()
    site.go("staged")
    outcome = site.end_of(job, 50)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {site.user.read('out')}")
