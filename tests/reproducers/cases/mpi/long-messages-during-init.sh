# NO DRAIN: under Intel MPI, a rank is sent long messages while it is slow to return from MPI_Init.
# Rule: they are buffered, as under mpiexec, and the job ends with 0.
. "$CASES/other_mpis.bash"
build_with intel
cc -shared -fPIC -x c -o slow.so - <<'END' || fail "set-up: the case's library does not build"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int MPI_Init(int* count, char*** words) {
  int rank, status = ((int (*)(int*, char***))dlsym(RTLD_NEXT, "MPI_Init"))(count, words);
  ((int (*)(int, int*))dlsym(RTLD_NEXT, "MPI_Comm_rank"))(0x44000000, &rank);  // MPI_COMM_WORLD
  if (rank == 0) sleep(2);
  return status;
}
END
slow=(sh -c 'LD_PRELOAD="$LD_PRELOAD $PWD/slow.so" exec timeout 60 ./program')
if control; then under_its_mpiexec -n 2 "${slow[@]}"; else launch 1 -n 2 "${slow[@]}"; fi
must_be_right "all came"
