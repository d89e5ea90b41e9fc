#include "job.h"

int main(int count, char**) {
  int value = 0;
  begin();
  for (int step = 0; step < 300; step++) MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0 && count > 1)
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank != 0 && count == 1) MPI_Bcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
