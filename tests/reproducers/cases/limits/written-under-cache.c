// Its work directory is below one called .cache, as workflow tools arrange. It appends a line now,
// and one later.
#include "disks.h"

static char name[32];

static void append(void) {
  FILE* file = fopen(name, "a");
  fputs("1\n", file);
  fclose(file);
}

int main(void) {
  begin();
  if (chdir("disk/.cache/run") != 0) return 1;
  snprintf(name, sizeof name, "results.%d", rank);
  append();
  wait_for_the_drain();
  append();
  struct stat status;
  stat(name, &status);
  printf("rank %d has %ld lines\n", rank, (long)status.st_size / 2);
  return MPI_Finalize();
}
