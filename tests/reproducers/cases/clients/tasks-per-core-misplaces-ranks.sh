# NO DRAIN: with --ntasks=4 --ntasks-per-core=1 on nodes with two threads a core, Slurm gives three cores on one node and one on the other. ferry's srun starts two ranks on each.
# Rule: tasks run where Slurm's srun puts them, which is the control run.
# Cause: own_nodes() in src/scheduler/slurm/allocation.cpp trusts SLURM_TASKS_PER_NODE, which here says 2(x2), and counts threads as slots.
. "$CASES/site.inc"
