// A program that takes SIGUSR1 as a warning, and sets its handler before MPI_Init.
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t warnings;
static void warn(int number) {
  warnings += number == SIGUSR1;
}

int main(void) {
  signal(SIGUSR1, warn);
  begin();
  for (int step = 0; step < 100; step++) {
    if (step == 50) raise(SIGUSR1);
    if (rank == step % 2) {
      usleep(2000);
      MPI_Send(NULL, 0, MPI_INT, !rank, 0, MPI_COMM_WORLD);
    } else {
      MPI_Probe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      MPI_Recv(NULL, 0, MPI_INT, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  }
  if (rank == 0) printf("warnings: %d\n", warnings);
  MPI_Finalize();
}
