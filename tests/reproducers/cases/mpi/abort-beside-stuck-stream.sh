# NO DRAIN: under MPICH a rank calls MPI_Abort while one of its streams cannot be written out.
# Rule: the job still ends, with the abort's code.
. "$CASES/other_mpis.bash"
build_with mpich
launch 2 -n 2 ./program
((JOB_STATUS == 7)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
