# NO DRAIN: a script starts its model in the background, looks at the nodes with `srun --overlap`, and then stops the model.
# On a site with a Prolog and a free node, under `ferry sbatch`, the step waits for the model's end, and the job hangs.
# Rule: the job completes, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: plan_split() moves the ranks out at once, and find_awaited() in src/cli/rejoin/seats.cpp then holds every step until that run ends.
. "$CASES/site.inc"
