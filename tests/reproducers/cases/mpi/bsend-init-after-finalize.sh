# NO DRAIN: under MPICH, MPI_Bsend_init in a session that follows MPI_Finalize.
# Rule: the job ends as under mpiexec.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 2 ./program; else launch 2 -n 2 ./program; fi
must_be_right "got "{0,1,0,1}
