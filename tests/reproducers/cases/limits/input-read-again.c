// Each node has its own part of the mesh, under one name. The rank reads it before and after the
// drain.
#include "disks.h"

int main(void) {
  begin();
  const long before = read_number("disk/part", -1);
  wait_for_the_drain();
  printf("rank %d read %ld and %ld\n", rank, before, read_number("disk/part", -1));
  return MPI_Finalize();
}
