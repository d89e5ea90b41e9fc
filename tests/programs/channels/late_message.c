// Rank 1 sends a message that nobody receives, after rank 0 has freed its communicator. It must
// not turn up in the next one.
#include "../defects/defect.h"

int main(void) {
  begin();
  MPI_Comm own;
  MPI_Comm_dup(MPI_COMM_WORLD, &own);
  if (rank == 0) MPI_Comm_free(&own);
  MPI_Barrier(MPI_COMM_WORLD);
  int value = 1;
  if (rank == 1) MPI_Send(&value, 1, MPI_INT, 0, 0, own);
  if (rank == 1) MPI_Comm_free(&own);

  MPI_Comm_dup(MPI_COMM_WORLD, &own);
  value = 2;
  if (rank == 1) MPI_Send(&value, 1, MPI_INT, 0, 0, own);
  if (rank == 0) MPI_Recv(&value, 1, MPI_INT, 1, 0, own, MPI_STATUS_IGNORE);
  EXPECT(value == 2);
  MPI_Comm_free(&own);
  return end();
}
