# NO DRAIN: under MPICH and `ulimit -v`, a rank finds that malloc fails, and calls MPI_Abort.
# Rule: the job ends with the abort's code.
. "$CASES/other_mpis.bash"
build_with mpich
line=(-n 2 sh -c 'ulimit -v 2000000; exec ./program')
if control; then under_its_mpiexec "${line[@]}"; else launch 2 "${line[@]}"; fi
((JOB_STATUS == 7)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
