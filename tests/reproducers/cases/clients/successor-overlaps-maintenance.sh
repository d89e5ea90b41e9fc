# MUST MOVE: a job ends just before a maintenance reservation, as --time-min arranges. Its request for a successor would end later, so no idle node is given, and a preemption cancels the job.
# The control run has no reservation.
# Cause: submit() in src/scheduler/slurm/queue.cpp rounds the remaining time up, gives no --time-min, and nothing shortens a request that waits.
. "$CASES/site.inc"
