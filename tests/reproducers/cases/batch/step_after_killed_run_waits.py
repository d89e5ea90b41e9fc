from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""srun sh -c 'echo 1 >$SCRATCH/state.$SLURM_PROCID; touch at-model; sleep 1000' &
{pause("kill")}
kill -9 $!
srun sh -c 'cat $SCRATCH/state.$SLURM_PROCID'
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    soon(lambda: not site.jobs("-w", "n1"), 2 if CONTROL else 20)
    site.go("kill")
    outcome = site.end_of(job, 20)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {site.user.read('out').splitlines()[-1:]}")
