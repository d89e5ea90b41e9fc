// Rank 1 has a heap of 1 GiB and has given back seven eighths of each MiB, as allocators do.
// MADV_HUGEPAGE stands in for a machine with transparent huge pages set to "always".
#include <sys/mman.h>

#include "job.h"

enum { heap_size = 1 << 30, block = 1 << 20, kept = block / 8 };

int main(void) {
  begin();
  char* heap = mmap(NULL, heap_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(heap, heap_size, MADV_HUGEPAGE);
  for (long at = 0; rank == 1 && at < heap_size; at += block) {
    memset(heap + at, 1, block);
    madvise(heap + at + kept, block - kept, MADV_DONTNEED);
  }
  long before = own_mebibytes("VmRSS:");
  ready();
  idle();
  if (rank == 1) {
    long after = own_mebibytes("VmRSS:"), wrong = 0;
    for (long at = 0; at < heap_size; at += 4096) wrong += heap[at] != (at % block < kept);
    printf("%ld pages are wrong\n", wrong);
    if (after <= before * 1.5)
      puts("resident size kept");
    else
      printf("resident size grew from %ld to %ld MiB\n", before, after);
  }
  return MPI_Finalize();
}
