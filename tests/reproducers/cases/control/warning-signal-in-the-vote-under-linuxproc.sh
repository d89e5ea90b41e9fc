# MUST MOVE: as warning-signal-in-the-vote, at a site whose Slurm signals every process of a step.
PROCTRACK=linuxproc
. "$CASES/warning-signal-in-the-vote.sh"
