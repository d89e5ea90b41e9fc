// Three threads make and free windows, each on communicators of its own.
#include <pthread.h>

#include "job.h"

enum { threads = 3, rounds = 150, stall_seconds = 20 };
static MPI_Comm all[threads], pair[threads];

static void* work(void* argument) {
  const intptr_t own = (intptr_t)argument;
  for (int round = 0; round < rounds; round++) {
    alarm(stall_seconds);
    MPI_Win window;
    void* memory;
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, all[own], &memory, &window);
    MPI_Win_free(&window);
    MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, pair[own], &memory, &window);
    MPI_Win_free(&window);
  }
  return NULL;
}

int main(void) {
  int level;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < threads; i++) {
    MPI_Comm_dup(MPI_COMM_WORLD, &all[i]);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pair[i]);
  }
  pthread_t workers[threads];
  for (intptr_t i = 0; i < threads; i++) pthread_create(&workers[i], NULL, work, (void*)i);
  for (int i = 0; i < threads; i++) pthread_join(workers[i], NULL);
  if (rank == 0) puts("done");
  return MPI_Finalize();
}
