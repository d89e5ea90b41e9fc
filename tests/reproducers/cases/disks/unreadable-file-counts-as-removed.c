// Rank 1 appends a line to a file on its node's disk at the start and at the end, and then counts
// the lines.
#include "job.h"

static int append(void) {
  FILE* file = fopen("disk/results", "a");
  return file && fputs("a result\n", file) >= 0 && fflush(file) == 0 && fsync(fileno(file)) == 0 &&
         fclose(file) == 0;
}

int main(void) {
  begin();
  if (rank == 1 && !append()) return 1;
  ready();
  idle();
  struct stat status;
  if (rank == 1 && (!append() || stat("disk/results", &status)))
    puts("the disk has failed");
  else if (rank == 1)
    printf("the file has %ld of 2 results\n", status.st_size / 9);
  MPI_Finalize();
}
