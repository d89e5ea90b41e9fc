# NO DRAIN: only one rank's wrapper runs a second MPI program, which waits for a rank that has exited.
# Rule: as under mpirun, the job fails, and does not hang. ferry says why.
build quiet.c
touch stop
launch 2 -n 2 sh -c './program; [ ${PMI_RANK:-$OMPI_COMM_WORLD_RANK} = 1 ] || ./program'
((JOB_STATUS != 0)) || fail "the job ended with 0"
control || grep -q 'rank 1 .* without calling MPI_Init' "$ERR" || fail "the reason is not given: $(complaint)"
ok
