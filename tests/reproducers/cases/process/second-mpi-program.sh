# NO DRAIN: a wrapper starts a second MPI program while its first still runs.
# Rule: as under mpirun, the job fails, and does not hang. ferry says why.
build quiet.c
launch 2 -n 2 sh -c './program & until [ -e ready ]; do sleep 0.1; done; ./program'
((JOB_STATUS != 0)) || fail "the job ended with 0"
control || grep -q 'started MPI a second time' "$ERR" || fail "the reason is not given: $(complaint)"
ok
