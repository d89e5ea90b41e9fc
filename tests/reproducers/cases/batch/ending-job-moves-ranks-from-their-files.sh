# NO DRAIN: a job is cancelled, as at its time limit, and its tasks take 23 of Slurm's 30 s to write their restart files to local disks.
# Under `ferry sbatch` the first node's ranks move meanwhile. Their restart files stay in a store on the other node, and the next job is refused with 125.
# Rule: the next job begins from the new restart files, as under sbatch, which is the control run.
# Cause: only the script's allocation gets SIGTERM, so DrainOnSigterm takes the job's end for one node's notice.
# SECONDS: 240
. "$CASES/site.inc"
