# NO DRAIN: a library of an MPI program tests a weak MPI_Session_init in a static initialiser. Open MPI 4 has no such call.
# Rule: the library finds none, as under mpirun.
c++ -O2 -shared -fPIC -o libsolver.so -xc++ - <<<'extern "C" int MPI_Session_init(long, long, void*) __attribute__((weak));
  bool has_sessions = [] { auto* volatile f = MPI_Session_init; return f != nullptr; }();
  extern "C" int uses_sessions() { return has_sessions; }'
mpicc -w -o program -xc - -xnone "$PWD/libsolver.so" <<<'#include <mpi.h>
  #include <stdio.h>
  int uses_sessions(void);
  int main() { MPI_Init(0, 0); puts(uses_sessions() == (MPI_VERSION >= 4) ? "right" : "wrong"); return MPI_Finalize(); }'
launch 2 -n 2 ./program
must_be_right right right
