# NO DRAIN: under MPICH, MPI_Cancel of a receive from any source that has matched a 4-byte MPI_Ssend. PLAIN_SEND=1 leaves out the trigger.
# Rule: the job ends as under mpiexec, which is held to libfabric's tcp provider.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then
  MPIR_CVAR_NOLOCAL=1 MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp under_its_mpiexec -n 2 ./program
else
  timeout 20 "$FERRY" run --bind-to none --local 2 -n 2 ./program >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
fi
must_be_right "rank "{0,1}": 0 wrong"
