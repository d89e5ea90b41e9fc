#include <pthread.h>
#include <stdatomic.h>

#include "job.h"

static atomic_int is_cancelled;

static void* sample(void* file) {
  while (!is_cancelled) sched_yield();
  long pages;
  while (fscanf(file, "%ld", &pages) == 1) rewind(file);
  return NULL;
}

int main(void) {
  begin();
  FILE* const file = fopen("/proc/self/statm", "r");
  pthread_t sampler;
  pthread_create(&sampler, NULL, sample, file);
  pthread_cancel(sampler);
  is_cancelled = 1;
  pthread_join(sampler, NULL);
  alarm(10);
  fclose(file);
  alarm(0);
  puts("closed");
  return MPI_Finalize();
}
