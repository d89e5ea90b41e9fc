// An arena gives back its middle by mapping over it, once there is a file `grow`. Then it grows.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  const size_t part = 16 << 20;
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
  begin();
  char* arena = mmap(NULL, 3 * part, PROT_READ | PROT_WRITE, flags, -1, 0);
  memcpy(arena, rewrite(3 * part >> 20), 3 * part);
  ready();
  while (access("grow", F_OK) != 0) usleep(2000);
  mmap(arena + part, part, PROT_READ | PROT_WRITE, flags | MAP_FIXED, -1, 0);
  const int grows = mremap(arena, 3 * part, 4 * part, MREMAP_MAYMOVE) != MAP_FAILED;
  if (rank == 1) close(creat("tried", 0644));
  idle();
  printf("rank %d: %s\n", rank, grows ? "grows" : "cannot grow");
  return MPI_Finalize();
}
