# NO DRAIN: a model and an analysis run side by side, and the analysis reads what the model writes to each node's scratch.
# On a site with a Prolog and a free node, under `ferry sbatch`, the analysis misses the newest output, and the job ends with 0.
# Rule: it reads the model's last output, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: plan_split() moves the ranks out at once, and each run takes a copy of the node's local files for itself.
. "$CASES/site.inc"
