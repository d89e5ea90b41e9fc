// A private, written mapping of a file, of which a part is read-only for a while. After the drain
// it is all writable again, and grows.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t part = 1 << 16;
  char* table =
      mmap(NULL, 3 * part, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("table", O_RDONLY), 0);
  memset(table, 1, 3 * part);
  mprotect(table + part, part, PROT_READ);
  ready();
  idle();
  mprotect(table + part, part, PROT_READ | PROT_WRITE);
  printf("rank %d %s\n", rank,
         mremap(table, 3 * part, 6 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "cannot grow" : "grows");
  return MPI_Finalize();
}
