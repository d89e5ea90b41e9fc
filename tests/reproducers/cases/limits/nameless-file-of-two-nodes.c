// Two ranks on two nodes open one scratch file, and rank 1 removes its name. They use it after the
// drain.
#include "job.h"

int main(void) {
  begin();
  const int file = open("disk/exchange", O_RDWR | O_CREAT, 0644);
  if (rank == 1 && (pwrite(file, "old", 3, 0) != 3 || fsync(file) != 0)) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) unlink("disk/exchange");
  ready();
  idle();
  if (rank == 1 && (pwrite(file, "new", 3, 0) != 3 || fsync(file) != 0)) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  char text[4] = "";
  if (rank == 0) printf("rank 0 read %s\n", pread(file, text, 3, 0) == 3 ? text : "nothing");
  return MPI_Finalize();
}
