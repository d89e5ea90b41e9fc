// swapped private|shared|window SIZE USED SWAPPED: maps SIZE MiB, fills USED, and sends SWAPPED of
// those to swap.
#include <sys/mman.h>

#include "../job.h"

static char* allocate(const char* kind, size_t bytes) {
  if (strcmp(kind, "window") != 0) {
    const int sharing = strcmp(kind, "shared") == 0 ? MAP_SHARED : MAP_PRIVATE;
    return mmap(NULL, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  }
  MPI_Comm node;
  MPI_Win window;
  char* base;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Win_allocate_shared(bytes + 4096, 1, MPI_INFO_NULL, node, &base, &window);
  return base + (-(uintptr_t)base & 4095);
}

int main(int, char** arguments) {
  begin();
  const size_t used = atol(arguments[3]) << 20;
  char* memory = allocate(arguments[1], atol(arguments[2]) << 20);
  memset(memory, 7, used);
  madvise(memory, atol(arguments[4]) << 20, MADV_PAGEOUT);
  ready();
  idle();
  size_t wrong = 0;
  for (size_t at = 0; at < used; at += 4096) wrong += memory[at] != 7;
  puts(wrong == 0 ? "done" : "wrong memory");
  return MPI_Finalize();
}
