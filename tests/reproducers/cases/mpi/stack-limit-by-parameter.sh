# NO DRAIN: the line lifts the ranks' stack limit by Open MPI's parameter for that, since ulimit does not reach other nodes.
# Rule: the model runs, as under mpirun, or the line is refused with status 2.
mpif90.openmpi -fopenmp -o program "$CASES/$NAME.f90" || fail "the case's program does not build"
ulimit -Ss 8192
launch 2 --mca opal_set_max_sys_limits stacksize:unlimited -n 2 ./program
((JOB_STATUS != 2)) || ok
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -m1 '^ferry:' "$ERR")"
must_be_right done done
