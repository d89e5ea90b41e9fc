// main ends as in many pthreads tutorials. The process then exits with 0 when its last thread does.
#include <pthread.h>

#include "job.h"

int main(void) {
  begin();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  pthread_exit(NULL);
}
