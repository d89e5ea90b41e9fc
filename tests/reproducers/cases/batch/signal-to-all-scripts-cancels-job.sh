# NO DRAIN: a user asks all their scripts for a checkpoint, with `scancel --batch --signal=USR1 --user`. Under `ferry sbatch` that ends the other nodes' allocations, and the job is cancelled.
# Rule: the script's trap runs and the job completes, as under sbatch, which is the control run.
# Cause: keep_node() dies of the signal.
. "$CASES/site.inc"
