# NO DRAIN: a library's constructor loads a plugin that has a stub of MPI. Later the program loads one with MPICH. LATE=1 loads both in main.
# Rule: as under mpiexec, each plugin gets its own library.
. "$CASES/other_mpis.bash"
MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/mpich
cc -shared -fPIC -I"$MPI/include" -o model.so -xc - -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi <<<'#include <mpi.h>
  int begin(void) { return MPI_Init(0, 0); } int end(void) { return MPI_Finalize(); }
  int sum(void) { int n = 1; MPI_Allreduce(MPI_IN_PLACE, &n, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); return n; }'
cc -shared -fPIC -o libmpiseq.so -xc - <<<'int MPI_Init(int* c, char*** v) { return 0; } int MPI_Finalize(void) { return 0; }'
cc -shared -fPIC -o solver.so -xc - -xnone "$PWD/libmpiseq.so" <<<'int MPI_Init(int*, char***), MPI_Finalize(void);
  void open_solver(void) { MPI_Init(0, 0); } void close_solver(void) { MPI_Finalize(); }'
early='__attribute__((constructor))'; [[ -z ${LATE:-} ]] || early=
cc -shared -fPIC -o libplugins.so -xc - <<<'#include <dlfcn.h>
  '"$early"' void* solver(void) { return dlopen("./solver.so", RTLD_NOW); }'
cc -o program -xc - -xnone "$PWD/libplugins.so" <<<'#include <dlfcn.h>
#include <stdio.h>
  void* solver(void); int call(void* h, char* n) { return ((int (*)(void))dlsym(h, n))(); }
  int main(void) { void *s = solver(), *m = dlopen("./model.so", RTLD_NOW);
    call(m, "begin"); call(s, "open_solver"); call(s, "close_solver"); printf("%d ranks\n", call(m, "sum")); return call(m, "end"); }'
if control; then under_its_mpiexec -n 2 ./program; else launch 2 -n 2 ./program; fi
must_be_right "2 ranks" "2 ranks"
