// Once the file "go" exists, every rank sends to the last, most of them for the first time.
#include <unistd.h>

#include "expect.h"

int main(void) {
  begin(MPI_THREAD_SINGLE);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("waiting");
  fflush(stdout);
  while (access("go", F_OK) != 0) usleep(100000);
  if (rank != size - 1) MPI_Send(&rank, 1, MPI_INT, size - 1, 0, MPI_COMM_WORLD);
  for (int peer = 0, received; rank == size - 1 && peer < rank; peer++) {
    MPI_Recv(&received, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(received == peer);
  }
  return end();
}
