# MUST MOVE: as warning-signal-late-at-destination, at a site whose Slurm signals every process of a step.
# Rule (limits.md): Slurm itself signals the rank on both nodes, and ferry adds no third. A control run moves nothing.
PROCTRACK=linuxproc
control || TIMES=2
. "$CASES/warning-signal-late-at-destination.sh"
