# MUST MOVE: as warning-signal-after-two-moves, at a site whose Slurm signals every process of a step.
PROCTRACK=linuxproc
. "$CASES/warning-signal-after-two-moves.sh"
