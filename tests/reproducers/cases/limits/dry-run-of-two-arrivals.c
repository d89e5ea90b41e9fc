// Each rank writes its own disk/state, and reads it after the drain.
#include "disks.h"

int main(void) {
  begin();
  write_number("disk/state", 10 + rank);
  wait_for_the_drain();
  printf("rank %d has state %ld\n", rank, read_number("disk/state", -1));
  return MPI_Finalize();
}
