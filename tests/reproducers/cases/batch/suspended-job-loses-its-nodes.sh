# An administrator suspends a job for longer than it has left, and resumes it. Under `ferry sbatch` its other nodes have gone meanwhile, and the job is cancelled.
# Rule: it completes, as under sbatch, which is the control run. Slurm does not count a suspension against the time limit.
# Cause: pause_with_first() only stops the other allocations with a signal, so their time runs on.
# SECONDS: 360
. "$CASES/site.inc"
