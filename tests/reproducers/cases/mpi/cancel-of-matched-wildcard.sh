# NO DRAIN: under MPICH, MPI_Cancel of a receive from any source whose message has come, just after a short MPI_Isend.
# Rule: the job ends as under mpiexec, which is held to libfabric's tcp provider.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then
  MPIR_CVAR_NOLOCAL=1 MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp under_its_mpiexec -n 2 ./program
else
  launch 2 -n 2 ./program
fi
must_be_right "rank "{0,1}": 0 wrong"
