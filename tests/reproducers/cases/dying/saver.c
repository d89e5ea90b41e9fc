// Each rank has 32 MiB, and says so when it has had SIGUSR1 and all ranks have met after it.
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t signals;
static void count(int number) {
  signals += number == SIGUSR1;
}

int main(void) {
  signal(SIGUSR1, count);
  begin();
  rewrite(32);
  ready();
  while (go_on()) {
    int all = signals;
    MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    if (all && rank == 1) close(creat("saved", 0644));
  }
  printf("%d signals\n", signals);
  MPI_Finalize();
}
