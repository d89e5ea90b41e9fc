# As files-of-two-jobs, but each rank has 500 MiB of heap, and the drain has --accept peak-memory.
# Rule: no job ends, and the OOM killer stays idle.
ACCEPT=1
. "$CASES/files-of-two-jobs.sh"
