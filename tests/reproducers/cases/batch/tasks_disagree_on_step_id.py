from batch_site import CONTROL, HEADER, require, site_of

SCRIPT = HEADER + """for run in warm cold; do
  srun sh -c 'mkdir -p step.$SLURM_STEP_ID; echo $0 >step.$SLURM_STEP_ID/part.$SLURM_PROCID' $run
done
"""

with site_of(2) as site:
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    steps = [
        [part.read_text().strip() for part in sorted(step.iterdir())] for step in sorted(site.user.home.glob("step.*"))
    ]
    require(
        outcome == "COMPLETED 0:0" and steps == [["warm"] * 4, ["cold"] * 4],
        f"the job is {outcome}, and the steps' directories have {steps}",
    )
