#include <sys/file.h>

#include "job.h"

int main(void) {
  begin();
  if (rank == 1 && flock(open("progress", O_RDWR | O_CREAT, 0644), LOCK_EX | LOCK_NB) != 0)
    return 1;
  ready();
  for (long step = 0; access(stop_file, F_OK) != 0; step++) {
    usleep(5000);
    if (rank != 0) continue;
    FILE* progress = fopen("progress", "r+");
    fprintf(progress, "step %12ld\n", step);
    fclose(progress);
  }
  printf("rank %d ends\n", rank);
  return MPI_Finalize();
}
