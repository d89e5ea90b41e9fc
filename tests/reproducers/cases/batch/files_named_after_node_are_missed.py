from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""set -e
srun sh -c 'echo saved >$SCRATCH/restart.$SLURMD_NODENAME; {pause("model")}'
srun sh -c 'cat $SCRATCH/restart.$SLURMD_NODENAME'
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    if not CONTROL:
        soon(lambda: not site.jobs("-w", "n1"), 30)
    site.go("model")
    outcome = site.end_of(job)
    errors = [line for line in site.user.read("out").splitlines() if line.startswith("cat:")]
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {errors[:1]}")
