// Two mappings lie side by side, but have never been one. The second is read-only for a while.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t part = 1 << 20;
  const int rights = PROT_READ | PROT_WRITE, kind = MAP_PRIVATE | MAP_ANONYMOUS;
  char* first = mmap(NULL, 4 * part, PROT_NONE, kind, -1, 0);
  char* second = first + 2 * part;
  mmap(first, part, rights, kind | MAP_FIXED, -1, 0);
  mmap(second, part, rights, kind | MAP_FIXED, -1, 0);
  first[0] = second[0] = 1;
  mprotect(second, part, PROT_READ);
  mremap(second, part, part, MREMAP_MAYMOVE | MREMAP_FIXED, first + part);
  ready();
  idle();
  mprotect(first + part, part, rights);
  printf("rank %d %s\n", rank,
         mremap(first, 2 * part, 6 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
