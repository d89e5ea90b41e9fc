# NO DRAIN: under MPICH a rank writes its result to a stream that it leaves open, and calls MPI_Abort with code 0.
# Rule: the file has the result, as under MPICH's mpiexec, where MPI_Abort ends in exit().
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 2 ./program; else launch 2 -n 2 ./program; fi
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
[[ $(<result) == 42 ]] || fail "exit 0, but the result's file is empty"
ok
