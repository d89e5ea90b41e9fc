# NO DRAIN: under Intel MPI the C library finds a rank's heap damaged, and the rank's handler of SIGABRT calls MPI_Abort.
# Rule: the job ends with the abort's code, as under Intel's mpiexec, although the heap's lock is held.
. "$CASES/other_mpis.bash"
build_with intel
if control; then
  under_its_mpiexec -n 2 ./program
else
  timeout -k 2 40 "$FERRY" run --bind-to none --local 2 -n 2 ./program >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
fi
((JOB_STATUS != 124 && JOB_STATUS != 137)) || fail "the job still ran 40 s after MPI_Abort"
((JOB_STATUS == 59)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
