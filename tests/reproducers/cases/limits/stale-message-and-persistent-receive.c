// Rank 0 sends a last halo that rank 1 no longer needs. Both free the communicator, and make
// another. Earlier they have had a persistent receive.
#include "job.h"

int main(void) {
  begin();
  int halo = 0;
  MPI_Request request;
  MPI_Recv_init(&halo, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  MPI_Request_free(&request);
  for (int round = 1; round <= 2; round++) {
    MPI_Comm own;
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    halo = round;
    for (int step = 0; step < 2 && rank == 0; step++) MPI_Send(&halo, 1, MPI_INT, 1, 0, own);
    if (rank == 1) MPI_Recv(&halo, 1, MPI_INT, 0, 0, own, MPI_STATUS_IGNORE);
    if (rank == 1) printf("round %d got %d\n", round, halo);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm_free(&own);
  }
  return MPI_Finalize();
}
