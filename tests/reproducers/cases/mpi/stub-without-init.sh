# NO DRAIN: as stub-frees-communicator, but the solver calls neither MPI_Init nor MPI_Finalize. CALL=free, wait or none.
# Rule: as under mpiexec, those calls reach the stub.
. "$CASES/other_mpis.bash"
MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/mpich
[[ -f $MPI/include/mpi.h ]] || skip "needs build/mpis/mpich, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
cc -shared -fPIC -I"$MPI/include" -o model.so -xc - -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi <<<'#include <mpi.h>
  int begin(void) { return MPI_Init(0, 0); } int end(void) { return MPI_Finalize(); }
  int sum(int n) { MPI_Allreduce(MPI_IN_PLACE, &n, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); return n; }'
cat >stubs.c <<'C'
int MPI_Comm_dup(int comm, int* copy) { *copy = comm + 1; return 0; }
int MPI_Comm_free(int* comm) { return 0; }
int MPI_Waitall(int count, int* requests, void* statuses) { return 0; }
C
cat >solver.c <<'C'
int MPI_Init(int*, char***), MPI_Finalize(void), MPI_Comm_dup(int, int*), MPI_Comm_free(int*), MPI_Waitall(int, int*, void*);
int solve(int frees, int waits) {
  int comm, request = 7, status[8];
  MPI_Comm_dup(0, &comm);
  if (waits) MPI_Waitall(1, &request, status);
  if (frees) MPI_Comm_free(&comm);
  return 21;
}
C
cc -O2 -shared -fPIC -o solver.so solver.c stubs.c || fail "set-up: the solver does not build"
cat >farm.py <<'P'
import ctypes, os, sys
model, solver = ctypes.CDLL("./model.so"), ctypes.CDLL("./solver.so")
model.begin()
os.write(1, b"sum %d\n" % model.sum(solver.solve(sys.argv[1] == "free", sys.argv[1] == "wait")))
model.end()
P
command=(-n 2 /usr/bin/python3 farm.py "${CALL:-free}")
if control; then under_its_mpiexec "${command[@]}"; else launch 2 "${command[@]}"; fi
must_be_right "sum 42" "sum 42"
