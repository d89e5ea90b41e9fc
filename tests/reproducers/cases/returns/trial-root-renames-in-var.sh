# A job of root's works in /var/job. After a drain it does STEP, which must succeed. Its result must then be at home, or named.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node sh -ec "mkdir /var/job /var/results; echo old >/var/state"; done
WORK=/var/job start_job -n 1 --spares 1 -x TMPDIR=/var/job "${SHARED[@]}"
rank 0 true
must_drain $N0
try_rank 0 "${STEP:-echo result >file; cd ..; mv job done}" || fail "$(grep -v ^ferry "$ERR" | tail -1)"
end_job
((JOB_STATUS == 125)) || on $N0 'grep -rqx result /var/[djrs]*' || fail "status $JOB_STATUS, and the result is not at home"
ok
