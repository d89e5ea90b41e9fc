# NO DRAIN: on a site with enable_stepmgr, no launch of `ferry sbatch` on several nodes starts. With BORROW=1, a job of plain sbatch cannot use the node that it has borrowed.
# Rule: the script runs, as under sbatch. The control run has no step manager.
# Cause: step_command() in src/scheduler/slurm/step_command.cpp changes SLURM_JOB_ID and keeps SLURM_STEPMGR, so srun asks the script's node about another job.
SUITE=${SUITE:-trixie}
. "$CASES/site.inc"
