// A heap as NumPy leaves it: a plain part, and one with huge pages. Once there is a file `replace`,
// it has a plain part above those too. All get huge pages at the end, and the heap grows.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t part = 16 << 20;
  const int writable = PROT_READ | PROT_WRITE, kind = MAP_PRIVATE | MAP_ANONYMOUS;
  char* heap = (char*)mmap(NULL, 5 * part, PROT_NONE, kind, -1, 0) + part;
  memset(mmap(heap, 2 * part, writable, kind | MAP_FIXED, -1, 0), 1, 2 * part);
  madvise(heap + part, part, MADV_HUGEPAGE);
  ready();
  while (access("replace", F_OK) != 0) usleep(2000);
  memset(mmap(heap, 3 * part, writable, kind | MAP_FIXED, -1, 0), 1, 3 * part);
  madvise(heap + part, part, MADV_HUGEPAGE);
  close(creat("replaced", 0644));
  idle();
  madvise(heap, 3 * part, MADV_HUGEPAGE);
  if (memchr(heap, 0, 3 * part) != NULL) puts("has lost pages");
  puts(mremap(heap, 3 * part, 6 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
