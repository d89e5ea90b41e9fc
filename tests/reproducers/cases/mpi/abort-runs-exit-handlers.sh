# NO DRAIN: under MPICH a rank calls MPI_Abort, and has handlers of atexit. The last of them hangs.
# Rule: the first writes its result, and the job ends with the abort's code. MPICH's own mpiexec races with the handlers, so a control run checks only the code.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 2 ./program; else launch 2 -n 2 ./program; fi
((JOB_STATUS == 7)) || fail "the job ended with $JOB_STATUS: $(complaint)"
control || [[ -s result ]] || fail "the handler has not run"
ok
