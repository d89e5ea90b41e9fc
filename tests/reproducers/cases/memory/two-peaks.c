// two-peaks WORK HELPERS: the last rank has a peak before the drain, and another after it. It takes
// WORK MiB itself, or runs so many brief helpers at once, which each do.
#include <sys/mman.h>

#include "job.h"

static void take(size_t bytes, int milliseconds) {
  char* array = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (size_t i = 0; i < bytes; i += 4096) array[i] = 1;
  usleep(1000 * milliseconds);
  munmap(array, bytes);
}

static void peak(char** argv) {
  if (rank != ranks - 1) return;
  if (atoi(argv[2]) == 0) return take(atol(argv[1]) << 20, 0);
  char command[4096];
  snprintf(command, sizeof command, "seq %s | xargs -P0 -I@ %s %s", argv[2], argv[0], argv[1]);
  if (system(command) != 0) exit(3);
}

int main(int argc, char** argv) {
  if (argc == 2) return take(atol(argv[1]) << 20, 200), 0;
  begin();
  peak(argv);
  ready();
  idle();
  peak(argv);
  puts("done");
  return MPI_Finalize();
}
