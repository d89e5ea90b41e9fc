// All ranks but the last exit at once. That one lives on until the file "stop" appears.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Finalize();
  if (rank == size - 1) {
    printf("rank %d waits\n", rank);
    fflush(stdout);
    while (access("stop", F_OK) != 0) usleep(10000);
  }
  printf("rank %d ends\n", rank);
  return 0;
}
