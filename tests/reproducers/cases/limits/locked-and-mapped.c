// Rank 1 has three files open, locked and mapped: one as gdbm has, one as HDF5 with a reader beside
// it, and one mapped privately. After two drains it closes them. Only a mapping that was made from
// the locked descriptor keeps the lock.
#include <sys/file.h>
#include <sys/mman.h>

#include "job.h"

static int lock_and_map(const char* name, int is_from_another, int protection, int sharing) {
  const int file = open(name, O_RDWR | O_CREAT, 0644);
  const int source = is_from_another ? open(name, O_RDWR) : file;
  if (ftruncate(file, 3 * 4096) != 0 || flock(file, LOCK_EX) != 0) abort();
  char* contents = mmap(NULL, 3 * 4096, protection, sharing, source, 0);
  if (madvise(contents, 3 * 4096, MADV_RANDOM) != 0 || *(volatile char*)contents != 0) abort();
  if (sharing == MAP_SHARED) *contents = 1;
  return file;
}

int main(void) {
  begin();
  const char* names[] = {"same", "other", "private"};
  int files[3];
  if (rank == 1) {
    files[0] = lock_and_map(names[0], 0, PROT_READ | PROT_WRITE, MAP_SHARED);
    files[1] = lock_and_map(names[1], 1, PROT_READ | PROT_WRITE, MAP_SHARED);
    files[2] = lock_and_map(names[2], 0, PROT_READ, MAP_PRIVATE);
  }
  ready();
  idle();
  for (int i = 0; i < 3 && rank == 1; i++) {
    close(files[i]);
    const int is_held = flock(open(names[i], O_RDWR), LOCK_EX | LOCK_NB) != 0;
    printf("%s: %s\n", names[i], is_held ? "held" : "free");
  }
  return MPI_Finalize();
}
