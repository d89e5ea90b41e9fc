// aborts HOW: rank 1 aborts the job. If the call returns, it says so and exits with another status.
// HOW is "world" or "self" for MPI_Abort with code 7, or "error" for a fatal MPI error.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    if (strcmp(argv[1], "world") == 0) MPI_Abort(MPI_COMM_WORLD, 7);
    if (strcmp(argv[1], "self") == 0) MPI_Abort(MPI_COMM_SELF, 7);
    if (strcmp(argv[1], "error") == 0) MPI_Send(&rank, 1, MPI_INT, 1000, 0, MPI_COMM_WORLD);
    puts("ran on");
    fflush(stdout);
    _exit(99);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
