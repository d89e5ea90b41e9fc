# NO DRAIN: a site's Prolog makes a directory for each job on a shared file system, and its Epilog removes that.
# Under `ferry sbatch` a node moves out, its Epilog runs with the job's id, and the running job loses all its output.
# Rule: the script saves the output of all tasks, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: plan_split() takes a move out for safe where there is an Epilog, but the job shrinks all the same.
# SECONDS: 240
. "$CASES/site.inc"
