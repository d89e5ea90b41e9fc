# On a site with PreemptMode=SUSPEND,GANG an owner takes a job's second node for a while. Under `ferry sbatch` the job's clock runs on, and it ends with TIMEOUT.
# Rule: it completes once the owner has gone, as under sbatch, which is the control run.
# Cause: plan_split() does not look at PreemptMode, so Slurm suspends one node's allocation and not the script's.
# SECONDS: 300
. "$CASES/site.inc"
