// After MPI_Finalize rank 0 exits with 3. Rank 1 prints once the file "stop" exists, and exits
// with 4.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Finalize();
  if (rank == 0) return 3;
  while (access("stop", F_OK) != 0) usleep(10000);
  puts("results");
  return 4;
}
