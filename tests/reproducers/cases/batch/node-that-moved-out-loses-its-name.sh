# NO DRAIN: a script starts a server on its second node, and a client reaches that by its name in $SLURM_JOB_NODELIST.
# On a site with a Prolog and a free node, under `ferry sbatch`, the client is refused if any step has come before.
# Rule: the job completes, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: plan_split() trades each node but the first for another machine, and the script keeps the old names.
. "$CASES/site.inc"
