// shared_counter PATH named|unlinked: two ranks map one counter behind MPI's back. Rank 0 counts
// and rank 1 must see it, until the file "stop" appears.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile int* map_counter(const char* path) {
  const int file = open(path, O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, sizeof(int)) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  void* counter = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  return counter;
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  volatile int* counter = map_counter(argv[1]);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && strcmp(argv[2], "unlinked") == 0) unlink(argv[1]);
  if (rank == 0) puts("ready");
  for (int step = 1, stop = 0; !stop; step++, usleep(10000)) {
    if (rank == 0) *counter = step;
    stop = access("stop", F_OK) == 0;
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (*counter != step) MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
