// replay-with-freed-memory MIB: each step rewrites that much state, and uses a buffer of 8 MiB,
// which it then gives back with MADV_FREE, as jemalloc and mimalloc do.
#include <sys/mman.h>

#include "../job.h"

int main(int argc, char** argv) {
  const size_t size = 8 << 20;
  begin();
  char* buffer = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  rewrite(atol(argv[1]));
  ready();
  do {
    madvise(memset(buffer, 1, size), size, MADV_FREE);
    rewrite(atol(argv[1]));
  } while (go_on());
  puts("done");
  return MPI_Finalize();
}
