# NO DRAIN: Slurm warns the step with SIGTERM, and the program handles that.
# Rule: the same output and status as under srun, which a control run uses.
SIGNAL=TERM
build() { mpicc.openmpi -O2 -o program "$CASES/warning-signal-from-slurm.c"; }
. "$CASES/warning-signal-from-slurm.sh"
