# NO DRAIN: a wrapper runs two MPI programs, one after the other. A rank whose first has ended counts as exited to its peers.
# Rule: as under mpirun, the job fails, and does not hang. ferry says why.
build quiet.c
touch stop
launch 2 -n 2 sh -c './program && ./program'
((JOB_STATUS != 0)) || fail "the job ended with 0"
control || grep -q 'started MPI a second time' "$ERR" || fail "the reason is not given: $(complaint)"
ok
