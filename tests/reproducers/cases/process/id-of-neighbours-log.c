// Rank 1 keeps appending to a log. Rank 0 asks for its numbers before and after the drain.
#include "job.h"
int main(void) {
  begin();
  const int log = rank == 1 ? open("disk/log", O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  MPI_Barrier(MPI_COMM_WORLD);
  struct stat before, after;
  if (stat("disk/log", &before) != 0) return 1;
  ready();
  const int pause = getenv("PAUSE") ? atoi(getenv("PAUSE")) : 1000;
  for (; access(stop_file, F_OK) != 0; usleep(pause))
    if (rank == 1 && !getenv("QUIET") && write(log, "step\n", 5) != 5) return 1;
  if (stat("disk/log", &after) != 0) return 1;
  printf("rank %d: %s\n", rank,
         before.st_ino == after.st_ino && before.st_dev == after.st_dev ? "same file"
                                                                        : "another file");
  MPI_Finalize();
}
