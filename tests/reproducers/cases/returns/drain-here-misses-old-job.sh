# A job of 0.2.0 runs, ferry is upgraded, and the rank's host gets a plain `ferry drain --here`.
# Rule: the drain succeeds. In a control run the job is of this build.
. "$CASES/upgrade.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 true
control || upgrade
inside $N0 "$FERRY" drain --here >>"$DRAINS" 2>&1 || fail "the drain failed: $(drain_complaint)"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
