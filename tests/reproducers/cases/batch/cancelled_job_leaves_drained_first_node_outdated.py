from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""#SBATCH --nodelist=n[0-1]
srun sh -c 'log=$SCRATCH/log.$SLURM_PROCID; date >>$log; {pause("model")}; date >>$log; {pause("end")}'
"""

with site_of(3) as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    site.set_state("n0", "DRAIN")
    require(CONTROL or soon(lambda: "n0 is drained" in site.user.read("out"), 60), "set-up: the ranks have not moved")
    site.go("model")
    site.at("end")
    site.command("scancel", job).ok()
    require(soon(lambda: not site.jobs(), 100), "set-up: the cancelled job does not end")
    site.set_state("n0", "RESUME")
    site.go("end")
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    require(outcome == "COMPLETED 0:0", f"the next job is {outcome}: {site.user.read('out').splitlines()[-1]}")
