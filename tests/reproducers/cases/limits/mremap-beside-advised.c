// An arena with advice. Once there is a file `replace`, its upper half loses that for a while. It
// grows at the end.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t half = 16 << 20;
  const int kind = MAP_PRIVATE | MAP_ANONYMOUS;
  char* arena = (char*)mmap(NULL, 4 * half, PROT_NONE, kind, -1, 0) + half;
  memset(mmap(arena, 2 * half, PROT_READ | PROT_WRITE, kind | MAP_FIXED, -1, 0), 2, 2 * half);
  madvise(arena, 2 * half, MADV_DONTDUMP);
  ready();
  while (access("replace", F_OK) != 0) usleep(2000);
  madvise(arena + half, half, MADV_DODUMP);
  close(creat("replaced", 0644));
  idle();
  madvise(arena, 2 * half, MADV_DONTDUMP);
  puts(mremap(arena, 2 * half, 6 * half, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
