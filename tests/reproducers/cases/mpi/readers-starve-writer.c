// Rank 1 sets a flag in rank 0's window under an exclusive lock. The others poll it under shared
// locks.
#include "job.h"

int main(void) {
  begin();
  long *flag, seen = 0, one = 1;
  MPI_Win window;
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
  *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    sleep(1);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
    MPI_Win_unlock(0, window);
  }
  for (const double start = MPI_Wtime(); rank > 1 && !seen && MPI_Wtime() - start < 20;) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Get(&seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
    MPI_Win_unlock(0, window);
  }
  int in_time = rank < 2 || seen;
  MPI_Allreduce(MPI_IN_PLACE, &in_time, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
  if (rank == 0) puts(in_time ? "the flag came" : "the writer got no lock in 20 s");
  MPI_Win_free(&window);
  MPI_Finalize();
}
