// Each rank counts its SIGUSR1, and notes a SIGUSR2 in a file.
#include <signal.h>

#include "job.h"

static void tick(int number) {}
static void warn(int number) {
  close(creat(rank == 0 ? "warned0" : "warned1", 0644));
}

int main(void) {
  signal(SIGUSR1, tick);
  signal(SIGUSR2, warn);
  begin();
  if (rank == 1) rewrite(20);
  ready();
  idle();
  return MPI_Finalize();
}
