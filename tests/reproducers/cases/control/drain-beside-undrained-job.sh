# As drain-beside-needy-job, but the other job's failed drain has been undone. The node still has the only copy of its file.
# Rule: the drain does not say that the node may lose power.
UNDRAIN=1
. "$CASES/drain-beside-needy-job.sh"
