# NO DRAIN: Intel MPI sets MPI_WTIME_IS_GLOBAL, so a message must not arrive before it was sent.
# Rule: the clocks agree, or the attribute is false.
. "$CASES/other_mpis.bash"
build_with intel
if control; then under_its_mpiexec -n 2 ./program; else launch 1 -n 2 ./program; fi
must_be_right done
