# MUST MOVE: as warning-signal-late-at-source, at a site whose Slurm signals every process of a step.
PROCTRACK=linuxproc
. "$CASES/warning-signal-late-at-source.sh"
