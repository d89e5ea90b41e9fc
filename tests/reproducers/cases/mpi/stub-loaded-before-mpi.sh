# NO DRAIN: Python loads a module with a stub of MPI, and then one with MPICH. It uses the stub before, between and after.
# Rule: as under mpiexec, each module gets its own library.
. "$CASES/other_mpis.bash"
MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/mpich
[[ -f $MPI/include/mpi.h ]] || skip "needs build/mpis/mpich, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
cc -shared -fPIC -I"$MPI/include" -o model.so "$CASES/$NAME.c" -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi
cc -shared -fPIC -o libmpiseq.so -xc - <<<'int MPI_Init(int* c, char*** v) { return 20; } int MPI_Finalize(void) { return 1; }'
cc -shared -fPIC -o solver.so -xc - -xnone "$PWD/libmpiseq.so" <<<'int MPI_Init(int*, char***), MPI_Finalize(void);
  int solve(void) { return MPI_Init(0, 0) + MPI_Finalize(); }'
cat >job.py <<'END'
import ctypes, os
solver = ctypes.CDLL("./solver.so")
assert solver.solve() == 21
model = ctypes.CDLL("./model.so")
assert solver.solve() == 21
os.write(1, b"%d ranks\n" % model.count_ranks())
assert solver.solve() == 21
END
if control; then under_its_mpiexec -n 2 /usr/bin/python3 job.py; else launch 2 -n 2 /usr/bin/python3 job.py; fi
must_be_right "2 ranks" "2 ranks"
