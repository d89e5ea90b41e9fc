// ends HOW [STATUS]: rank 1 ends in the named way while the others wait for it in a barrier.
// With "never", all ranks say "ready" and then meet in barriers until the file "stop" appears.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void run_until_stopped(int rank) {
  printf("ready %d\n", rank);
  fflush(stdout);
  for (int stop = 0; !stop; usleep(10000)) {
    const int seen = rank == 0 && access("stop", F_OK) == 0;
    MPI_Allreduce(&seen, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  printf("done %d\n", rank);
}

int main(int argc, char** argv) {
  const char* how = argv[1];
  const int status = argc > 2 ? atoi(argv[2]) : 0;
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(how, "never") == 0) {
    run_until_stopped(rank);
  } else if (rank == 1) {
    printf("last words\n");
    fflush(stdout);
    if (strcmp(how, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, status);
    if (strcmp(how, "crash") == 0) raise(SIGSEGV);
    if (strcmp(how, "exit") == 0) exit(status);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return rank == 1 ? status : 0;
}
