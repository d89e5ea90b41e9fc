// Rank 1 locks a file and maps it. After the drain it closes the descriptor, and the mapping keeps
// the lock.
#include <sys/file.h>
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const int file = open("table", O_RDWR | O_CREAT, 0644);
  if (rank == 1 && (ftruncate(file, 4096) != 0 || flock(file, LOCK_EX) != 0 ||
                    mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED))
    return 1;
  ready();
  idle();
  if (rank == 1) close(file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts(flock(file, LOCK_EX | LOCK_NB) ? "the lock is held" : "the lock is gone");
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
