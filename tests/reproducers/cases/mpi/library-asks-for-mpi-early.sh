# NO DRAIN: a serial tool's library tests a weak MPI_Init in a static initialiser. A wrapper runs the tool before the model. LATE=1 tests at the call.
# Rule: the tool finds no MPI and runs, as under mpirun.
build helper-with-stub-mpi.c
c++ -O2 -shared -fPIC -DLATE=${LATE:-0} -o libsolver.so -xc++ - <<<'extern "C" int MPI_Init(int*, char***) __attribute__((weak));
  bool has_mpi = [] { auto* volatile f = MPI_Init; return f != nullptr; }();
  extern "C" void solve() { if (LATE ? MPI_Init != nullptr : has_mpi) MPI_Init(0, 0); }'
cc -w -o tool -xc - -xnone "$PWD/libsolver.so" <<<'int main() { solve(); puts("solved"); }'
launch 2 -n 2 sh -c './tool >/dev/null && ./program'
must_be_right solved solved
