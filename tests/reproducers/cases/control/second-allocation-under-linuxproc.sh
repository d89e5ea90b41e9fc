# As signal-misses-second-allocation, at a site whose Slurm signals every process of a step.
PROCTRACK=linuxproc
. "$CASES/signal-misses-second-allocation.sh"
