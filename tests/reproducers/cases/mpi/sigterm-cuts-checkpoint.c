// At SIGTERM or SIGINT it ends its step, takes 4 s to write a checkpoint, and ends in order.
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t warned;
static void note(int number) {
  warned = number;
}

int main(void) {
  begin();
  signal(SIGTERM, note);
  signal(SIGINT, note);
  ready();
  for (int stop = 0; !stop; usleep(10000)) {
    stop = warned;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  for (int step = 0; step < 400; step++) usleep(10000);
  printf("rank %d has saved its state\n", rank);
  return MPI_Finalize();
}
