// Ranks talk only along a line until the end, when each sends to all, as for an output step now and
// then.
#include "job.h"

int main(void) {
  begin();
  for (int going = 1, step = 0; going; usleep(10000), step++) {
    if (rank == 0) going = access(stop_file, F_OK) != 0;
    if (rank > 0) MPI_Recv(&going, 1, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank < ranks - 1) MPI_Ssend(&going, 1, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
    if (rank == ranks - 1 && step == 0) close(creat("ready", 0644));
  }
  int sum = rank, value;
  for (int shift = 1; shift < ranks; shift++, sum += value) {
    MPI_Sendrecv(&rank, 1, MPI_INT, (rank + shift) % ranks, 1, &value, 1, MPI_INT,
                 (rank + ranks - shift) % ranks, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 0) printf("sum %d\n", sum);
  return MPI_Finalize();
}
