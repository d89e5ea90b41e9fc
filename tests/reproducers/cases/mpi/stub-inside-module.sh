# NO DRAIN: Python loads a module that has a stub of MPI linked into it (as serial LAMMPS, or MUMPS with libmpiseq.a), and one with MPICH. SEPARATE=1 leaves out the trigger.
# Rule: as under mpiexec, each module gets its own library.
. "$CASES/other_mpis.bash"
MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/mpich
[[ -f $MPI/include/mpi.h ]] || skip "needs build/mpis/mpich, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
cc -shared -fPIC -I"$MPI/include" -o model.so -xc - -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi <<<'#include <mpi.h>
  int begin(void) { return MPI_Init(0, 0); } int end(void) { return MPI_Finalize(); }
  int sum(void) { int n = 1; MPI_Allreduce(MPI_IN_PLACE, &n, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); return n; }'
echo 'int MPI_Init(int* c, char*** v) { return 0; } int MPI_Finalize(void) { return 0; }' >stub.c
stub=stub.c
[[ -z ${SEPARATE:-} ]] || { stub=$PWD/libmpiseq.so; cc -shared -fPIC -o "$stub" stub.c; }
cc -O0 -shared -fPIC -o solver.so -xc - -xnone "$stub" <<<'int MPI_Init(int*, char***), MPI_Finalize(void), is_open;
  int open_solver(void) { is_open = 1; return MPI_Init(0, 0); } void close_solver(void) { is_open = 0; MPI_Finalize(); }'
cat >job.py <<'END'
import ctypes, os
solver, model = ctypes.CDLL("./solver.so"), ctypes.CDLL("./model.so")
model.begin()
solver.open_solver()
solver.close_solver()
os.write(1, b"%d ranks\n" % model.sum())
model.end()
END
if control; then under_its_mpiexec -n 2 /usr/bin/python3 job.py; else launch 2 -n 2 /usr/bin/python3 job.py; fi
must_be_right "2 ranks" "2 ranks"
