# NO DRAIN: a site has set MPICH's documented eager threshold, and a strided message is longer.
# Rule: the job ends within 20 s as under mpiexec, which is held to libfabric's tcp provider.
. "$CASES/other_mpis.bash"
build_with mpich
export MPIR_CVAR_CH4_OFI_EAGER_THRESHOLD=${THRESHOLD:-16384}
if control; then
  MPIR_CVAR_NOLOCAL=1 MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp under_its_mpiexec -n 2 ./program
else
  timeout 20 "$FERRY" run --bind-to none --local 2 -n 2 ./program >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
fi
must_be_right "got 7"
