# MUST MOVE: on a site with enable_stepmgr, a script of `ferry sbatch` unsets SLURM_STEPMGR, so that it can launch. A preempted node is drained but never given back, and the run ends with 125.
# The control run has no step manager.
# Cause: parse_managed_steps() in src/scheduler/slurm/steps.cpp doubts an empty list, which is what a member has once its agent has left. So SlurmLender::may_vacate() never agrees.
SUITE=${SUITE:-trixie}
. "$CASES/site.inc"
