// Rank 1 sends one int with MPI_Ssend. Rank 0 posts a receive from any source and
// cancels it. Either the cancellation or the receive succeeds.
#include "job.h"

int main(void) {
  begin();
  int wrong = 0;
  for (int step = 0; step < 20; step++) {
    int got = -1, cancelled;
    MPI_Request listener;
    MPI_Status status;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      (getenv("PLAIN_SEND") ? MPI_Send : MPI_Ssend)(&step, 1, MPI_INT, 0, 9, MPI_COMM_WORLD);
      continue;
    }
    usleep(50000);
    MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &cancelled, &status);  // takes in what has come
    MPI_Irecv(&got, 1, MPI_INT, MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &listener);
    MPI_Cancel(&listener);
    MPI_Wait(&listener, &status);
    MPI_Test_cancelled(&status, &cancelled);
    if (cancelled) MPI_Recv(&got, 1, MPI_INT, MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &status);
    wrong += got != step;
  }
  printf("rank %d: %d wrong\n", rank, wrong);
  MPI_Finalize();
}
