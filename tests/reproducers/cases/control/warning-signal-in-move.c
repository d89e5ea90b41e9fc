// Counts SIGUSR1. Rank 1 makes a file once it has had one.
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t count;
static void note(int number) {
  count += number == SIGUSR1;
}

int main(void) {
  signal(SIGUSR1, note);
  begin();
  ready();
  while (go_on()) {
    if (rank == 1 && count > 0) close(creat("signalled", 0644));
  }
  printf("rank %d got %d\n", rank, count);
  return MPI_Finalize();
}
