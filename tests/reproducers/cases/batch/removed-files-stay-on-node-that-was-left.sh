# NO DRAIN: a script makes a working directory on each node's scratch, and removes it at its end. It is submitted twice.
# On a site with a Prolog and a free node, `ferry sbatch` leaves the first job's files on the node that it moves out of. The second job resumes from them, with status 0.
# Rule: the second job finds nothing, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: a node that is given back keeps the files that have travelled, and only the same script ever sets them aside.
# SECONDS: 240
. "$CASES/site.inc"
