from batch_site import CONTROL, HEADER, require, site_of

SCRIPT = HEADER + """srun --overlap sh -c 'touch monitor.$SLURM_PROCID; exec sleep infinity' &
until [ -e monitor.3 ]; do sleep 0.2; done
srun --overlap true
scancel $SLURM_JOB_ID.0
touch at-end
wait
"""

with site_of(2) as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("end", 60)
    outcome = site.end_of(job, 45)
    require(outcome == "COMPLETED 0:0", f"45 s after the scancel the job is {outcome}")
