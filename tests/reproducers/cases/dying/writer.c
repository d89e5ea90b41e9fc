// Rank 1 writes to its node's disk in each step.
#include "job.h"

int main(void) {
  begin();
  const int file = rank == 1 ? creat("disk/log", 0644) : -1;
  ready();
  while (go_on())
    if (rank == 1 && pwrite(file, "x", 1, 0) != 1) return 1;
  printf("rank %d is done\n", rank);
  MPI_Finalize();
}
