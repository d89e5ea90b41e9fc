# MUST NOT HARM: as two-containers-joined, but each job has also written in 20 directories of its own, on another disk.
. "$CASES/two-containers.inc"
WRAPPER=(bash -c 'for i in {1..20}; do mkdir "../before/$2.$i"; echo >"../before/$2.$i/file"; done; exec "$@"' -)
start_jobs keep
for i in 0 1; do drain_job $i --bandwidth 30MB/s --method stop-and-copy & ORDERS+=($!); done
wait "${ORDERS[@]}"
each_must_read_its_own
