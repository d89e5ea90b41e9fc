# MUST MOVE: as warning-signal-after-old-copy, at a site whose Slurm signals every process of a step.
PROCTRACK=linuxproc
. "$CASES/warning-signal-after-old-copy.sh"
