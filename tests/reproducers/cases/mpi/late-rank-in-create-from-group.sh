# NO DRAIN: under Open MPI 5, rank 0 comes late to MPI_Comm_create_from_group, and is in MPI meanwhile.
# Rule: the job ends within 30 s.
. "$CASES/other_mpis.bash"
build_with openmpi5
if control; then
  under_its_mpiexec --allow-run-as-root --bind-to none -n 2 ./program 0
else
  timeout 30 "$FERRY" run --bind-to none --local 2 -n 2 ./program 0 >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
  ((JOB_STATUS != 124)) || fail "the job hangs"
fi
must_be_right "sum 2"
