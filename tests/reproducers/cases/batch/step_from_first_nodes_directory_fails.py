from batch_site import CONTROL, HEADER, require, site_of

SCRIPT = HEADER + """set -e
mkdir $SCRATCH/run
cd $SCRATCH/run
srun --ntasks=2 --ntasks-per-node=1 mkdir -p $SCRATCH/run
srun touch done
"""

with site_of(2) as site:
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    said = [line for line in site.user.read("out").splitlines() if line.startswith("ferry:")]
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {said[:1]}")
