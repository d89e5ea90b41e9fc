# NO DRAIN: under Intel MPI's standard ABI, a one-sided call has a datatype that the ABI names and the library lacks.
# Rule: with MPI_ERRORS_RETURN the call returns, as under mpiexec.
. "$CASES/standard_abi.bash"
build_for_standard_abi intel
if control; then under_its_mpiexec -n 2 ./program; else launch 1 -n 2 ./program; fi
must_be_right returned returned
