// A message of 64 KiB goes once around the ring, and a second time when the file `stop` is there.
#include "job.h"

static void pass_around(void) {
  static char token[65536];
  if (rank > 0)
    MPI_Recv(token, sizeof token, MPI_BYTE, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Send(token, sizeof token, MPI_BYTE, (rank + 1) % ranks, 0, MPI_COMM_WORLD);
  if (rank == 0)
    MPI_Recv(token, sizeof token, MPI_BYTE, ranks - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(void) {
  begin();
  pass_around();
  ready();
  while (go_on()) continue;
  pass_around();
  if (rank == 0) puts("done");
  MPI_Finalize();
}
