// The last rank wrongly gives the first of three broadcasts a count of 0. A barrier follows.
#include <mpi.h>
#include <stddef.h>

int main(void) {
  int rank, size, value = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int call = 0; call < 400; call++) MPI_Barrier(MPI_COMM_WORLD);
  for (int call = 0; call < 3; call++)
    MPI_Bcast(&value, call > 0 || rank < size - 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
