// Two large arenas, of which parts are set apart for a while. One grows during the pre-copy, once
// there is a file `grow`, and the other after the move.
#include <sys/mman.h>

#include "job.h"

static const size_t part = 16 << 20;

static char* make_arena(void) {
  char* arena = mmap(NULL, 6 * part, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(arena, 5 * part, PROT_READ | PROT_WRITE);
  for (int i = 0; i < 5; i++) memcpy(arena + i * part, rewrite(part >> 20), part);
  mprotect(arena + part, part, PROT_READ);
  madvise(arena + 3 * part, part, MADV_DONTFORK);
  return arena;
}

static const char* grow(char* arena) {
  mprotect(arena, 5 * part, PROT_READ | PROT_WRITE);
  madvise(arena, 5 * part, MADV_DOFORK);
  return mremap(arena, 5 * part, 7 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows";
}

int main(void) {
  begin();
  char *first = make_arena(), *second = make_arena();
  ready();
  while (access("grow", F_OK) != 0) usleep(2000);
  const char* during = grow(first);
  idle();
  printf("rank %d: %s, %s\n", rank, during, grow(second));
  return MPI_Finalize();
}
