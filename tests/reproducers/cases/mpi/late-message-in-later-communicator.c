// Rank 1 sends on a communicator that the others have freed, and nobody receives that. With an
// argument it sends nothing.
#include "job.h"

int main(int count, char**) {
  begin();
  MPI_Comm others, freed, later;
  int value = 7, found;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 1, 0, &others);
  MPI_Comm_dup(MPI_COMM_WORLD, &freed);
  if (rank != 1) {
    MPI_Comm_free(&freed);
    MPI_Comm_dup(others, &later);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && count == 1) MPI_Send(&value, 1, MPI_INT, 0, 0, freed);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, later, &found, MPI_STATUS_IGNORE);
    puts(found ? "a stray message" : "no message");
  }
  return MPI_Finalize();
}
