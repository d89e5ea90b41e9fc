# NO DRAIN: under MPICH, two of three ranks have a session. One receives before MPI_Finalize what the other awaits after it.
# Rule: the job ends, as under mpiexec.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 3 ./program; else launch 1 -n 3 --timeout 60 ./program; fi
must_be_right "got 7"
