# An administrator extends the time limit of a running job whose ranks cannot move. Under `ferry sbatch` the job is cancelled at its old limit.
# Rule: it runs on and completes, as under sbatch, which is the control run.
# Cause: the allocations of the other nodes keep the old limit, and plan_split() splits a job without knowing that its ranks can move.
# SECONDS: 300
need slurmdbd; need mariadbd
. "$CASES/site.inc"
