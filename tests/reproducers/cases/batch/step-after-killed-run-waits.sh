# NO DRAIN: a script ends its model with `kill -9`, and then fetches the model's local files with another step.
# Under `ferry sbatch` the killed model runs on, and holds that step or the end of the job up.
# Rule: the job completes, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: ferry's ranks outlive their launcher, and those of srun do not.
. "$CASES/site.inc"
