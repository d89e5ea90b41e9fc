from batch_site import CONTROL, HEADER, pause, require, site_of

SCRIPT = HEADER + f"""trap 'touch at-trap' USR1
srun sh -c 'touch at-$SLURM_PROCID; {pause("model")}' &
wait
wait $!
"""

with site_of(3, settings="KillWait=3") as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("3")
    site.user.command("scancel", "--batch", "--signal=USR1", f"--user={site.user.uid}").ok()
    site.at("trap")
    site.end_of(job, 30)
    site.go("model")
    outcome = site.end_of(job, 40)
    require(outcome == "COMPLETED 0:0", f"after the signal the job is {outcome}")
