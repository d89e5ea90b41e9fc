# NO DRAIN: under Hydra's rules, one rank fails before MPI_Init, in which the other waits for it.
# Rule: the job ends with that rank's status, and does not hang. A control run has Open MPI's mpirun.
build ../process/quiet.c
script='[ $OMPI_COMM_WORLD_RANK = 1 ] || exit 3; exec ./program'
if control; then launch 2 -n 2 sh -c "$script"; else launch 2 --emulate hydra -n 2 sh -c "$script"; fi
((JOB_STATUS == 3)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
