from batch_site import CONTROL, HEADER, pause, require, site_of, soon

with site_of(2) as site:
    job = site.sbatch(HEADER + f"srun sh -c 'touch at-$SLURM_PROCID; {pause('model')}'\n", "--time=1", plain=CONTROL)
    site.at("3")
    site.command("scontrol", "suspend", job).ok()
    soon(lambda: not site.jobs("-w", "n1"), 120)  # Slurm looks at time limits every 30 s
    site.command("scontrol", "resume", job).ok()
    site.go("model")
    outcome = site.end_of(job, 90)
    require(outcome == "COMPLETED 0:0", f"after its resume the job is {outcome}")
