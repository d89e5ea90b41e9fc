// Rank 0 listens to any source while it computes, sends a short message, and then cancels the
// listener. Either the cancellation or the receive succeeds.
#include "job.h"

int main(void) {
  begin();
  int wrong = 0;
  for (int step = 0; step < 10; step++) {
    int got = -1, cancelled;
    MPI_Request listener, send;
    MPI_Status status;
    if (rank == 0) MPI_Irecv(&got, 1, MPI_INT, MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &listener);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
      usleep(20000);
      MPI_Send(&step, 1, MPI_INT, 0, 9, MPI_COMM_WORLD);
      MPI_Recv(&got, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, &status);
    } else {
      usleep(150000);
      const int sends = !getenv("NO_ISEND");
      if (sends) MPI_Isend(&step, 1, MPI_INT, 1, 1, MPI_COMM_WORLD, &send);
      MPI_Cancel(&listener);
      MPI_Wait(&listener, &status);
      MPI_Test_cancelled(&status, &cancelled);
      if (cancelled) MPI_Recv(&got, 1, MPI_INT, MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &status);
      sends ? MPI_Wait(&send, &status) : MPI_Send(&step, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    }
    wrong += got != step;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  printf("rank %d: %d wrong\n", rank, wrong);
  MPI_Finalize();
}
