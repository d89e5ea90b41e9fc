# MUST NOT HARM: two jobs in containers have left the same directory of their nodes' own disks empty, and are drained in turn to one spare.
. "$CASES/two-containers.inc"
start_jobs tidy
drain_job 0 || fail "set-up: $(tail -1 "$DRAINS")"
drain_job 1
each_must_read_its_own
