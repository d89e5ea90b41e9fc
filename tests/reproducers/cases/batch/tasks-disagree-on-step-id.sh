# NO DRAIN: the tasks of two steps write their parts into a shared directory that is named after $SLURM_STEP_ID.
# Under `ferry sbatch` each node has another id for the same step, so one directory gets parts of both steps, and the job ends with 0.
# Rule: each directory has all parts of one step, as under sbatch, which is the control run.
# Cause: with_variables_of_node() gives a rank the id of its agent's step, and each allocation counts its own.
. "$CASES/site.inc"
