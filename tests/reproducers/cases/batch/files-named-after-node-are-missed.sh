# NO DRAIN: a script's steps name their restart files after $SLURMD_NODENAME. On a site with a Prolog, `ferry sbatch` moves a node out, and the next step misses its file.
# Rule: a script that uses its nodes' names stays whole, and completes as under sbatch, which is the control run.
# Cause: find_reason_not_to_move() knows only NODELIST and hostname, not SLURMD_NODENAME or `uname -n`.
# SECONDS: 240
. "$CASES/site.inc"
