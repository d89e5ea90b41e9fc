// Counts the two signals that a launcher passes on.
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t counts[2];
static void count(int number) {
  ++counts[number == SIGUSR2];
}

int main(void) {
  signal(SIGUSR1, count);
  signal(SIGUSR2, count);
  begin();
  ready();
  idle();
  printf("rank %d got %d SIGUSR1 and %d SIGUSR2\n", rank, counts[0], counts[1]);
  return MPI_Finalize();
}
