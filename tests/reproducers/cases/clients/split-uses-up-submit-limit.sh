# NO DRAIN: a user may have three jobs in the queue, and has one of three nodes, whose script submits the next segment. Under `ferry sbatch` Slurm refuses that, and the chain ends.
# Rule: the next segment runs, as under sbatch, which is the control run.
# Cause: parse_limits() reads no MaxSubmitJobs, so the split takes the user's last places in the queue.
need slurmdbd; need mariadbd
. "$CASES/site.inc"
