# NO DRAIN: a script starts a monitor as its first step, and ends it with `scancel $SLURM_JOB_ID.0`. Under `ferry sbatch` it then waits until its time limit.
# Rule: it completes, as under sbatch, which is the control run.
# Cause: start_sweeper() takes the number 0, so the script cancels ferry's step and not its own.
. "$CASES/site.inc"
