// Ranks 1 and 2 take turns at the lock of rank 0's window, while rank 0 is outside MPI.
#include "job.h"

static void take_turn(MPI_Win window, int microseconds) {
  long one = 1;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, window);
  MPI_Win_flush(0, window);
  usleep(microseconds);
  MPI_Win_unlock(0, window);
}

int main(void) {
  begin();
  long* counter;
  MPI_Win window;
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &window);
  for (int turn = 0; turn < 100; turn++) {  // the first calls are messages
    if (rank == 1 + turn % 2) take_turn(window, 10000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank > 0) {
    usleep(200000);
    for (int turn = 0; turn < 20; turn++) take_turn(window, 5000);
    close(creat(rank == 1 ? "done1" : "done2", 0644));
  } else {
    int waits = 0;
    while ((access("done1", F_OK) || access("done2", F_OK)) && ++waits < 1500) usleep(10000);
    puts(waits < 1500 ? "the others needed nothing of rank 0"
                      : "the others waited 15 s for rank 0");
  }
  MPI_Win_free(&window);
  MPI_Finalize();
}
