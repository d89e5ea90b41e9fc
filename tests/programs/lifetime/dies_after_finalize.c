// After MPI_Finalize a signal kills rank 0. Rank 1 prints once the file "stop" exists.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Finalize();
  if (rank == 0) raise(SIGKILL);
  while (access("stop", F_OK) != 0) usleep(10000);
  puts("results");
  return 0;
}
