# As drain-beside-needy-job, but the other job has a rank on the node, and its agent there is stopped.
# Rule: the drain does not say that the node may lose power.
HOW=paused
. "$CASES/drain-beside-needy-job.sh"
