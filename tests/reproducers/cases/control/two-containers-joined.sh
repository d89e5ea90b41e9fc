# MUST NOT HARM: two jobs in containers write to the same directory of their nodes' own disks, and are drained at once to one spare.
. "$CASES/two-containers.inc"
start_jobs keep
for i in 0 1; do drain_job $i --bandwidth 30MB/s --method stop-and-copy & ORDERS+=($!); done
wait "${ORDERS[@]}"
each_must_read_its_own
