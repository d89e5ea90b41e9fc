# NO DRAIN: after its first step a script uses ssh to one of its own nodes, while the controller does not answer.
# Rule: ssh starts at once, as under sbatch, which is the control run.
# Cause: direct_login() asks the controller where the node is, also if nothing has moved.
. "$CASES/site.inc"
