// Rank 1 takes 500 MiB for a moment when there is a file `grow`.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  rewrite(100);
  ready();
  for (int has_grown = 0; go_on();) {
    if (rank != 1 || has_grown || access("grow", F_OK) != 0) continue;
    const size_t bytes = 500 << 20;
    munmap(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1,
                0),
           bytes);
    has_grown = close(creat("grown", 0644)) == 0;
  }
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
