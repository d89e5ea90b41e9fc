# NO DRAIN: two jobs of a chain ask for the same nodes by --nodelist, and keep their restart files on those nodes' disks.
# On a site with a Prolog and a free node, `ferry sbatch` moves the first job out of a named node. The second starts there from an old restart, with status 0.
# Rule: both tasks of the second job begin at day 1, as under sbatch, which is the control run. Nobody preempts or drains anything.
# Cause: plan_split() lets nodes move out although the job has named them (ReqNodeList).
# SECONDS: 240
. "$CASES/site.inc"
