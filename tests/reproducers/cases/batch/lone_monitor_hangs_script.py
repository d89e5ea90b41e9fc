from batch_site import CONTROL, HEADER, pause, require, site_of

SCRIPT = HEADER + f"""set -e
srun sh -c 'echo input >$SCRATCH/input.$SLURM_PROCID'
srun --overlap --ntasks=2 --ntasks-per-node=1 sh -c 'touch at-monitor.$SLURM_PROCID; sleep infinity' &
{pause("between")}
srun --overlap sh -c 'cp $SCRATCH/input.$SLURM_PROCID .'
kill $!
"""

with site_of(3) as site:
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]")
    site.at("monitor.1")
    if not CONTROL:
        site.preempt("n1")
    site.go("between")
    outcome = site.end_of(job, 45)
    require(outcome == "COMPLETED 0:0" and site.user.read("input.3") == "input\n", f"the job is {outcome}")
