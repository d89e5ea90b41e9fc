// first_contact RANK...: once the file "go" exists, all ranks write to these for the first time.
// Each of them checks what it gets, and says on standard error how long that took.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { messages = 20, size_max = 64 };

static void wait_for(const char* file) {
  while (access(file, F_OK) != 0) usleep(1000);
}

static void receive_all(int rank, int size) {
  const double began = MPI_Wtime();
  int due[size_max] = {0};
  for (int count = 0; count < size * messages; count++) {
    int words[2];
    MPI_Status status;
    MPI_Recv(words, 2, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
    if (words[0] != rank || words[1] != due[status.MPI_SOURCE]++) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  fprintf(stderr, "rank %d waited %.1f ms\n", rank, 1e3 * (MPI_Wtime() - began));
  printf("rank %d has all\n", rank);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, size;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("ready\n");
  fflush(stdout);
  wait_for("go");

  int is_target = 0;
  for (int index = 1; index < argc; index++) {
    const int target = atoi(argv[index]);
    is_target |= target == rank;
    for (int number = 0; number < messages; number++) {
      MPI_Send((int[]){target, number}, 2, MPI_INT, target, 0, MPI_COMM_WORLD);
    }
  }
  if (is_target) receive_all(rank, size);
  fflush(stdout);

  wait_for("stop");
  MPI_Barrier(MPI_COMM_WORLD);
  int extra;
  MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &extra, MPI_STATUS_IGNORE);
  MPI_Finalize();
  return extra;
}
