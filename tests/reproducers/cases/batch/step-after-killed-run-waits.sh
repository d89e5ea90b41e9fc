# NO DRAIN: a script ends its model with `kill -9`, and then fetches the model's local files with another step.
# On a site with a Prolog and a free node, under `ferry sbatch`, that step waits for the killed model, and the job hangs.
# Rule: the job completes, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: the ranks have moved out and outlive their launcher, and find_awaited() in src/cli/rejoin/seats.cpp waits for their end.
. "$CASES/site.inc"
