// Rank 1 holds flock on its output for the whole run, as HDF5 does.
#include <sys/file.h>

#include "job.h"

int main(void) {
  begin();
  if (rank == 1 && flock(open("output.h5", O_RDWR | O_CREAT, 0644), LOCK_EX | LOCK_NB) != 0)
    return 1;
  ready();
  idle();
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
