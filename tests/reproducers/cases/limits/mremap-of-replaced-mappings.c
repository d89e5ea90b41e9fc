// Two mappings with a gap between them. Once there is a file `replace`, one arena takes their
// place, and its middle is read-only for a while. It grows at the end.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t part = 16 << 20;
  const int writable = PROT_READ | PROT_WRITE, fixed = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  char* arena = (char*)mmap(NULL, 5 * part, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + part;
  for (int i = 0; i < 3; i += 2)
    memcpy(mmap(arena + i * part, part, writable, fixed, -1, 0), rewrite(part >> 20), part);
  ready();
  while (access("replace", F_OK) != 0) usleep(2000);
  memset(mmap(arena, 3 * part, writable, fixed, -1, 0), 2, 3 * part);
  mprotect(arena + part, part, PROT_READ);
  close(creat("replaced", 0644));
  idle();
  mprotect(arena, 3 * part, writable);
  puts(mremap(arena, 3 * part, 6 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
