# NO DRAIN: under Slurm 26.05, ferry requests each node with --exclusive though the job has none. On nodes that others share, `ferry sbatch` gives up its nodes and does not get them again.
# Rule: the script runs, as under sbatch. The control run has Slurm 24.11.
# Cause: options_of_this_allocation() in src/scheduler/slurm/allocation.cpp takes OverSubscribe=NO for --exclusive. 26.05 shows that for any job, beside a new field Exclusive.
SUITE=$(control && echo trixie || echo sid)
. "$CASES/site.inc"
