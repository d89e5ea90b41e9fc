# NO DRAIN: main calls MPI_Finalize and then pthread_exit.
# Rule: the job ends with 0 within 20 s, as under mpirun.
build
if control; then under_mpirun -n 2 ./program; else
  timeout 20 "$FERRY" run --bind-to none --local 2 -n 2 ./program >"$OUT" 2>"$ERR"
  JOB_STATUS=$?
fi
must_be_right "rank "{0,1}" is done"
