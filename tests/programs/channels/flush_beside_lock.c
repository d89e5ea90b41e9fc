// One thread of rank 0 waits for a lock that rank 1 holds. Rank 1 gives it back only after another
// thread of rank 0 has flushed the whole window many times.
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

#include "../defects/defect.h"

static MPI_Win window;
static atomic_int is_locking;

static void* pass_through_lock(void* unused) {
  is_locking = 1;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Win_unlock(1, window);
  return unused;
}

static void flush_meanwhile(void) {
  pthread_t other;
  MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, window);
  pthread_create(&other, NULL, pass_through_lock, NULL);
  for (int round = 0; round < 200; round += is_locking) {
    MPI_Put(&size, 1, MPI_INT, 2, 0, 1, MPI_INT, window);
    MPI_Win_flush_all(window);
    usleep(1000);
  }
  MPI_Win_unlock(2, window);
  MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  pthread_join(other, NULL);
}

int main(void) {
  begin_with(MPI_THREAD_MULTIPLE);
  int* value = zeros(1);
  window = window_on(value, 1);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) flush_meanwhile();
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Win_unlock(1, window);
  MPI_Win_free(&window);
  EXPECT(rank != 2 || *value == size);
  return end();
}
