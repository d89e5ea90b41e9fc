# NO DRAIN: under MPICH a Fortran program writes its result to a unit that it leaves open, and calls MPI_Abort with code 0.
# Rule: the file has the result, as under MPICH's mpiexec, where MPI_Abort ends in exit().
. "$CASES/other_mpis.bash"
need gfortran
NAME=abort-drops-open-files build_with mpich
cat >calls.c <<'END'
#include <mpi.h>
void begin_(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank > 0) MPI_Barrier(MPI_COMM_WORLD);  // never ends
}
void end_all_(void) { MPI_Abort(MPI_COMM_WORLD, 0); }
END
cat >model.f90 <<'END'
call begin
open (10, file='result')
write (10, '(a)') '42'
call end_all
end
END
gfortran -I"$MPI/include" -o model model.f90 calls.c -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi || fail "the case's program does not build"
if control; then under_its_mpiexec -n 2 ./model; else launch 2 -n 2 ./model; fi
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
[[ $(<result) == 42 ]] || fail "exit 0, but the result's file is empty"
ok
