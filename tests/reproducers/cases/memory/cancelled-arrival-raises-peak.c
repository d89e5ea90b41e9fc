// Rank 0 has 150 MiB of noise in shared memory, and the others have next to nothing.
#include <sys/mman.h>

#include "../job.h"

int main(void) {
  const size_t size = 150 << 20;
  begin();
  if (rank == 0) {
    char* array = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (size_t at = 0; at < size; at += 1 << 20) memcpy(array + at, rewrite(1), 1 << 20);
  }
  ready();
  idle();
  puts("done");
  return MPI_Finalize();
}
