# NO DRAIN: a privately loaded module needs the true MPI, and a solver that was linked with a stub of MPI.
# Rule: the solver's MPI_Allreduce is the true MPI's, as under mpirun, since that comes first in the module's scope.
make_library() { cc -O2 -shared -fPIC $(mpicc.openmpi --showme:compile) "$CASES/$NAME.c" -L. -Wl,-rpath,"$PWD" "$@"; }
make_library -DSTUB -o libstub.so &&
  make_library -DSOLVER -o libsolver.so -lstub &&
  make_library -DMODULE -o module.so $(mpicc.openmpi --showme:link) -lsolver &&
  cc -O2 $(mpicc.openmpi --showme:compile) -o program "$CASES/$NAME.c" ||
  fail "the case's program does not build"
launch 2 -n 2 ./program
must_be_right "the sum is 2" "the sum is 2"
