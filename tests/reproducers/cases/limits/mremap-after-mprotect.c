// An arena of which a part is read-only for a while. After the drain it is all writable again, and
// grows.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t part = 1 << 20;
  char* arena = mmap(NULL, 3 * part, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(arena, 1, 3 * part);
  mprotect(arena + part, part, PROT_READ);
  ready();
  idle();
  mprotect(arena + part, part, PROT_READ | PROT_WRITE);
  printf("rank %d %s\n", rank,
         mremap(arena, 3 * part, 6 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
