// Rank 1 writes a file. Rank 0 asks for its numbers before and after the drain.
#include "job.h"
int main(void) {
  begin();
  if (rank == 1) {
    FILE* f = fopen("disk/mesh", "w");
    fputs("mesh\n", f);
    fclose(f);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  struct stat before, after;
  if (stat("disk/mesh", &before) != 0) return 1;
  ready();
  idle();
  if (stat("disk/mesh", &after) != 0) return 1;
  printf("rank %d: %s\n", rank,
         before.st_ino == after.st_ino && before.st_dev == after.st_dev ? "same file"
                                                                        : "another file");
  MPI_Finalize();
}
