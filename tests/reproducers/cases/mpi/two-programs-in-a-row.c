// One of a wrapper's MPI programs. Its ranks pass its name round a ring until there is a file of
// that name, and end at different times.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** arguments) {
  const char* name = arguments[1];
  int rank, ranks, wrong = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  for (int going = 1; going; usleep(10000)) {
    char got = 0;
    MPI_Sendrecv(name, 1, MPI_CHAR, (rank + 1) % ranks, 0, &got, 1, MPI_CHAR, MPI_ANY_SOURCE, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    wrong += got != *name;
    going = access(name, F_OK) != 0;
    MPI_Allreduce(MPI_IN_PLACE, &going, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    if (rank == 0 && going) close(creat("ready", 0644));
  }
  printf("%s: rank %d got %d wrong\n", name, rank, wrong);
  MPI_Finalize();
  return usleep(rank * 300000);
}
