# NO DRAIN: a job asks for nodes with a large disk by --tmp. On a site with a Prolog, `ferry sbatch` moves it to a free node with a small one, and it fails with ENOSPC.
# Rule: it completes, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: options_of_terms() leaves MinTmpDiskNode out of a request for a node.
# SECONDS: 240
. "$CASES/site.inc"
