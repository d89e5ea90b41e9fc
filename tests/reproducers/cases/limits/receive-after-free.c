// A library makes its persistent requests, and frees the communicator that they keep alive.
#include "job.h"

int main(void) {
  begin();
  MPI_Comm own;
  MPI_Request request;
  int value = rank == 0 ? 7 : 0;
  MPI_Comm_dup(MPI_COMM_WORLD, &own);
  if (rank == 0) MPI_Send(&value, 1, MPI_INT, 1, 0, own);
  if (rank == 1) MPI_Recv_init(&value, 1, MPI_INT, 0, 0, own, &request);
  if (rank == 1) MPI_Probe(0, 0, own, MPI_STATUS_IGNORE);
  MPI_Comm_free(&own);
  if (rank == 1) {
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    printf("got %d\n", value);
  }
  return MPI_Finalize();
}
