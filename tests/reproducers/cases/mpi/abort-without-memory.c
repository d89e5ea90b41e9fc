// Rank 1 allocates until its limit is reached, and then aborts.
#include <mpi.h>
#include <stdlib.h>

void* volatile block;

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    while ((block = malloc(1000000)) != NULL) continue;
    MPI_Abort(MPI_COMM_WORLD, 7);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
