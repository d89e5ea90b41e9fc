# NO DRAIN: a rank's handler for SIGALRM calls exit(), and the signal comes while the rank is in malloc. It is a race, so the job runs up to 8 times. IDLE=1 waits in pause() instead.
# Rule: as under mpirun, the job ends with the rank's status.
mpicc.openmpi -O2 -o program -xc - <<<'#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
  void leave(int number) { exit(7); }
  void* volatile blocks[64];
  int main(void) { MPI_Init(0, 0); signal(SIGALRM, leave); ualarm(200000, 0);
    if (getenv("IDLE")) pause();
    for (unsigned i = 0;; ++i) { free(blocks[i % 64]); blocks[i % 64] = calloc(1, 2000 + i % 997 * 16); } }' || fail "set-up: the program does not build"
if control; then launcher=(mpirun.openmpi --allow-run-as-root); else launcher=("$FERRY" run --local 1); fi
for run in {1..8}; do
  timeout 20 "${launcher[@]}" --bind-to none -n 1 ./program >"$OUT" 2>"$ERR"
  code=$?
  ((code == 7)) || fail "run $run ended with $code (124: it hung)"
done
ok
