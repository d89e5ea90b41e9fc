# Slurm's DRAIN has moved the ranks from the first node of `ferry sbatch`, and the job is then cancelled, as at its time limit. The tasks end at once.
# Their local files do not go home, although Slurm allows 30 s, and every later job of the user's on that node is refused with 125.
# Rule: the next job completes, as under sbatch, which is the control run.
# SECONDS: 240
. "$CASES/site.inc"
