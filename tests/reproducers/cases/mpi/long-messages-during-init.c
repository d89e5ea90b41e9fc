// Rank 1 sends 48 MB that Intel MPI buffers, and then the message that rank 0 waits for.
#include <mpi.h>
#include <stdio.h>

int main(void) {
  static char buffer[256000];
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int i = 0; i < 190; i++) {
    if (rank == 1) MPI_Send(buffer, sizeof buffer, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    if (rank == 0)
      MPI_Recv(buffer, sizeof buffer, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
  if (rank == 0) puts("all came");
  return MPI_Finalize();
}
