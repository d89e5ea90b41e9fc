// Rank 0 has created a file that ferry's library has not noted, as for a moment within any open.
#include <sys/syscall.h>

#include "job.h"

int main(void) {
  begin();
  if (chdir("disk") != 0) return 1;
  const long file = rank == 0 ? syscall(SYS_open, "energy", O_WRONLY | O_CREAT, 0644) : -1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) close(creat("../ready", 0644));
  idle();
  if (rank == 0 && write(file, "x", 1) != 1) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  struct stat status;
  if (stat("energy", &status) == 0) printf("rank %d sees %ld byte\n", rank, status.st_size);
  return MPI_Finalize();
}
