// One rank on each node, and each has its own staged copy of disk/state. Rank 1 updates its copy
// early.
#include "disks.h"

int main(void) {
  begin();
  const long before = read_number("disk/state", -1);
  if (rank == 1) write_number("disk/state", before + 1);
  wait_for_the_drain();
  printf("rank %d has state %ld\n", rank, read_number("disk/state", -1));
  return MPI_Finalize();
}
