# In a partition with OverSubscribe=EXCLUSIVE, an owner preempts a node of `ferry sbatch`. The ranks leave and the node is given back, but the owner's job does not start.
# Rule: the owner has the node soon after the grace time, as under sbatch, which is the control run.
# Cause: the partition makes each request exclusive, and Slurm 22.05 miscounts a node that one exclusive job has given up to another.
# SECONDS: 240
. "$CASES/site.inc"
