// An extension module with the true MPI, as mpi4py's is.
#include <mpi.h>

int count_ranks(void) {
  int size;
  MPI_Init(0, 0);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Finalize();
  return size;
}
