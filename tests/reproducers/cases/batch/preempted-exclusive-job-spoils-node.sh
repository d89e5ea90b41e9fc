# An owner preempts a node of an exclusive job of `ferry sbatch`. When both jobs are over the node is idle, but Slurm starts no job there.
# Rule: the next job gets the node, as after sbatch, which is the control run.
# Cause: Slurm 22.05 miscounts a node that one exclusive job has given up to another, and the owner's is exclusive too.
# SECONDS: 240
. "$CASES/site.inc"
