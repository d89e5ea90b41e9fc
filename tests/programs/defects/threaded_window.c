// Several threads of each rank use one window at once.
#include <pthread.h>

#include "defect.h"

enum { threads = 4, rounds = 200 };
static MPI_Win window;

static void* count_up(void* unused) {
  const int one = 1;
  for (int round = 0, before, last = -1; round < rounds; ++round, last = before) {
    MPI_Fetch_and_op(&one, &before, MPI_INT, right, 0, MPI_SUM, window);
    MPI_Accumulate(&one, 1, MPI_INT, 0, 1, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_flush(right, window);
    EXPECT(before > last);
  }
  return unused;
}

int main(void) {
  begin_with(MPI_THREAD_MULTIPLE);
  int* counters = zeros(2);
  pthread_t workers[threads];
  window = window_on(counters, 2);
  MPI_Win_lock_all(0, window);
  for (int index = 0; index < threads; ++index)
    pthread_create(&workers[index], NULL, count_up, NULL);
  for (int index = 0; index < threads; ++index) pthread_join(workers[index], NULL);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  EXPECT(counters[0] == threads * rounds);
  EXPECT(counters[1] == (rank == 0 ? size * threads * rounds : 0));
  return end();
}
