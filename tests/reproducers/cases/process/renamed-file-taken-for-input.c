// Rank 1 writes each result to its node's disk under a temporary name, and then renames it. Its
// many mappings make ferry look at its files some time after its descriptors.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  for (int i = 0; i < 5000; i++) mmap(NULL, 4096, i % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ready();
  enum { results_kept = 200 };
  char name[32];
  for (int step = 0, result = -1; go_on(); step++) {
    if (rank != 1) continue;
    close(result);
    sprintf(name, "disk/result.%d", step);
    rename("disk/new", name);
    result = creat("disk/new", 0644);
    sprintf(name, "disk/result.%d", step - results_kept);
    unlink(name);
  }
  return MPI_Finalize();
}
