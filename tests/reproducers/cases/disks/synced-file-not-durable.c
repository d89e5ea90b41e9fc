// Rank 1 writes a restart file to its node's disk in the careful way: write, fsync, rename, fsync.
#include "job.h"

int main(void) {
  begin();
  if (rank == 1) {
    FILE* file = fopen("disk/restart.new", "w");
    for (int i = 1; i <= 20000; i++) fprintf(file, "%d\n", i);
    fflush(file);
    int directory = open("disk", O_RDONLY | O_DIRECTORY);
    if (fsync(fileno(file)) || fclose(file) || rename("disk/restart.new", "disk/restart") ||
        fsync(directory))
      return 1;
    close(directory);
  }
  ready();
  idle();
  MPI_Finalize();
}
