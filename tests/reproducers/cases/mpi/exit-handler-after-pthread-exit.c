// main ends by pthread_exit. An exit handler calls MPI_Finalize, and then writes the results.
#include <pthread.h>

#include "job.h"

static void end(void) {
  MPI_Finalize();
  usleep(300000);
  dprintf(1, "rank %d wrote its results\n", rank);
}

int main(void) {
  begin();
  atexit(end);
  if (!getenv("RETURN")) pthread_exit(NULL);
}
