# NO DRAIN: under MPICH, buffered sends on MPI_COMM_SELF that fit their buffer need no receive.
# Rule: the job ends with 0, and every message has come in its order.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 1 ./program; else launch 1 -n 1 ./program; fi
must_be_right "all items came"
