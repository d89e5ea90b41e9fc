// Counts SIGUSR1, by which a model is often asked for a restart file.
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t signals;
static void count(int number) {
  signals += number == SIGUSR1;
}

int main(void) {
  begin();
  signal(SIGUSR1, count);
  if (rank == 1) rewrite(300);
  ready();
  while (go_on())
    if (rank == 1) rewrite(300);
  printf("rank %d got %d signals\n", rank, signals);
  return MPI_Finalize();
}
