from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""set -e
srun sh -c 'echo result >$SCRATCH/part.$SLURM_PROCID'
{pause("end")}
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    site.set_state("n2", "DRAIN")  # so that the next node comes after the step
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("end")
    site.set_state("n2", "RESUME")
    if not CONTROL:
        soon(lambda: "part" in site.network.hosts["host2"].shell(f"ls -aR {site.scratch}"), 30)
    site.go("end")
    require(site.end_of(job) == "COMPLETED 0:0", "the first job has failed")
    require(soon(lambda: not site.jobs(), 100), "set-up: the job's allocations do not end")
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    require(outcome == "COMPLETED 0:0", f"the next job is {outcome}: {site.user.read('out').splitlines()[-1:]}")
