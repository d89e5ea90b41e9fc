# NO DRAIN: a library's constructor asks dlsym whether its MPI has MPI_Session_init. LATE=1 asks in main instead.
# Rule: as under mpirun, Open MPI 4 has no such call.
mpicc.openmpi -D_GNU_SOURCE ${LATE:+-DLATE} -shared -fPIC -o libsolver.so -xc - <<'END'
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
static int (*large)(void*, MPI_Count, MPI_Datatype, int, MPI_Comm);
#ifndef LATE
__attribute__((constructor))
#endif
static void probe(void) { large = dlsym(RTLD_DEFAULT, "MPI_Session_init"); }
void solve(void) {
#ifdef LATE
  probe();
#endif
  int n = 7;
  MPI_Bcast(&n, 1, MPI_INT, 0, MPI_COMM_WORLD);
  printf("%s %d\n", large ? "sessions" : "plain", n);
}
END
mpicc.openmpi -o program -xc - -xnone "$PWD/libsolver.so" <<<'#include <mpi.h>
  void solve(void); int main(void) { MPI_Init(0, 0); solve(); return MPI_Finalize(); }'
launch 2 -n 2 ./program
must_be_right "plain 7" "plain 7"
