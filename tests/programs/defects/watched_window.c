// Rank 0 looks at its own window again and again, under the lock that the others need to write to
// it.
#include "defect.h"

int main(void) {
  begin();
  int* arrived;
  MPI_Win window;
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &arrived, &window);
  *arrived = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  const int one = 1;
  for (int seen = 0; rank == 0 && seen < size - 1;) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Get(&seen, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  if (rank != 0) MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
  MPI_Win_unlock(0, window);
  MPI_Win_free(&window);
  return end();
}
