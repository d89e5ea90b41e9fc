// Rank 1 maps a file privately, and another one shared after mlockall(MCL_FUTURE). After the drain
// it asks of each whether the mapping holds a lock.
#include <sys/file.h>
#include <sys/mman.h>

#include "job.h"

static int map_new_file(const char* name, int sharing) {
  const int file = open(name, O_RDWR | O_CREAT, 0644);
  if (ftruncate(file, 8192) != 0) abort();
  *(char*)mmap(NULL, 8192, PROT_READ | PROT_WRITE, sharing, file, 0) = 1;
  return file;
}

static void ask(const char* name, int file) {
  if (flock(file, LOCK_EX) != 0 || close(file) != 0) abort();
  printf("%s: %s\n", name, flock(open(name, O_RDWR), LOCK_EX | LOCK_NB) != 0 ? "held" : "free");
}

int main(void) {
  begin();
  if (rank == 0) {
    ready(), idle();
    return MPI_Finalize();
  }
  const int private = map_new_file("private", MAP_PRIVATE);
  if (mlockall(MCL_FUTURE) != 0) abort();
  const int shared = map_new_file("shared", MAP_SHARED);
  ready(), idle();
  ask("private", private);
  ask("shared", shared);
  return MPI_Finalize();
}
