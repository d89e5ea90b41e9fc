// To learn which descriptor a mapping was made from, a move takes a page out and puts it back.
#include <sys/file.h>
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const size_t part = 1 << 14;
  const int other = open("table", O_RDONLY), table = open("table", O_RDONLY);
  char* copy = mmap(NULL, 3 * part, PROT_READ | PROT_WRITE, MAP_PRIVATE, table, part);
  for (size_t i = 0; i < 3 * part; i++) copy[i] = i % 101;
  if (mprotect(copy + part, part, PROT_READ) != 0 || (rank == 1 && flock(table, LOCK_EX) != 0))
    return 1;
  rewrite(64);
  ready();
  idle();
  if (rank != 1) return MPI_Finalize();
  size_t same = 0;
  while (same < 3 * part && copy[same] == same % 101) same++;
  puts(same == 3 * part ? "the pages are kept" : "a page has changed");
  close(table);
  puts(flock(other, LOCK_EX | LOCK_NB) ? "the lock is held" : "the lock is gone");
  mprotect(copy + part, part, PROT_READ | PROT_WRITE);
  puts(mremap(copy, 3 * part, 6 * part, MREMAP_MAYMOVE) == MAP_FAILED ? "it cannot grow"
                                                                      : "it grows");
  return MPI_Finalize();
}
