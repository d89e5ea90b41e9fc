# As signal-misses-second-allocation, at a site whose Slurm signals every process of a step.
PROCTRACK=linuxproc
build() { mpicc.openmpi -O2 -o program "$CASES/signal-misses-second-allocation.c"; }
. "$CASES/signal-misses-second-allocation.sh"
