# NO DRAIN: under Intel MPI, main ends by pthread_exit, and an exit handler calls MPI_Finalize and then writes the results.
# Rule: the handler runs to its end, as under mpiexec. RETURN=1 leaves out the trigger.
. "$CASES/other_mpis.bash"
build_with intel
if control; then under_its_mpiexec -n 2 ./program; else launch 2 -n 2 ./program; fi
must_be_right "rank "{0,1}" wrote its results"
