// An array with huge pages. Once there is a file `replace`, an arena takes its place, of which only
// that part has them. The rest gets them at the end, and the arena grows.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t half = 16 << 20;
  const int writable = PROT_READ | PROT_WRITE, kind = MAP_PRIVATE | MAP_ANONYMOUS;
  char* arena = (char*)mmap(NULL, 4 * half, PROT_NONE, kind, -1, 0) + half;
  memset(mmap(arena, half, writable, kind | MAP_FIXED, -1, 0), 1, half);
  madvise(arena, half, MADV_HUGEPAGE);
  ready();
  while (access("replace", F_OK) != 0) usleep(2000);
  memset(mmap(arena, 2 * half, writable, kind | MAP_FIXED, -1, 0), 2, 2 * half);
  madvise(arena, half, MADV_HUGEPAGE);
  close(creat("replaced", 0644));
  idle();
  madvise(arena, 2 * half, MADV_HUGEPAGE);
  puts(mremap(arena, 2 * half, 6 * half, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
