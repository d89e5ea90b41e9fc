# NO DRAIN: a user may run two jobs, and has one of three nodes. `ferry sbatch` gives two nodes up, and gets only one again.
# Rule: the script runs, as under sbatch, which is the control run.
# Cause: the split took a request that Slurm had accepted for one that could start.
need slurmdbd; need mariadbd
. "$CASES/site.inc"
