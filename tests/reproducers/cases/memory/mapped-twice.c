// mapped-twice MIB: the rank has a shared and a private mapping of two files of that size, which it
// has closed and removed. At the end it checks their pages.
#include <sys/mman.h>

#include "../job.h"

static long* map_removed_file(size_t pages, int flags) {
  char name[] = "array.XXXXXX";
  const int file = mkstemp(name);
  for (long page[512] = {0}; page[0] < (long)pages; page[0]++) {
    if (write(file, page, sizeof page) != sizeof page) exit(3);
    if (page[0] % 4096 == 0) fsync(file);
  }
  long* array = mmap(NULL, pages * 4096, PROT_READ | PROT_WRITE, flags, file, 0);
  if (array == MAP_FAILED || fsync(file) != 0 || close(file) != 0 || unlink(name) != 0) exit(3);
  return array;
}

int main(int argc, char** argv) {
  const size_t pages = atol(argv[1]) << 8;
  begin();
  const long* shared = map_removed_file(pages, MAP_SHARED);
  const long* own = map_removed_file(pages, MAP_PRIVATE);
  ready();
  idle();
  long wrong = 0;
  for (long page = 0; page < (long)pages; page++)
    wrong += (shared[512 * page] != page) + (own[512 * page] != page);
  printf("%ld pages differ\n", wrong);
  return MPI_Finalize();
}
