// Rank 1 maps a file privately, and writes to that. After the drain it locks the file and closes
// the descriptor, and the mapping keeps the lock.
#include <sys/file.h>
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const int table = open("table", O_RDWR);
  char* copy = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, table, 0);
  *copy = 1;
  ready();
  idle();
  if (rank == 1 && (flock(table, LOCK_EX) != 0 || close(table) != 0)) return 1;
  if (rank == 1)
    puts(flock(open("table", O_RDWR), LOCK_EX | LOCK_NB) ? "the lock is held" : "the lock is gone");
  return MPI_Finalize();
}
