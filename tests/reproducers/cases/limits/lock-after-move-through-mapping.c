// Rank 1 maps a file. After the drain it locks the file and closes the descriptor, and the mapping
// keeps the lock.
#include <sys/file.h>
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  const int table = open("table", O_RDWR | O_CREAT, 0644);
  if (rank == 1 && mmap(NULL, 4096, PROT_READ, MAP_SHARED, table, 0) == MAP_FAILED) return 1;
  ready();
  idle();
  if (rank == 1 && (flock(table, LOCK_EX) != 0 || close(table) != 0)) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  const int is_free = rank == 0 && flock(table, LOCK_EX | LOCK_NB) == 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts(is_free ? "the lock is gone" : "the lock is held");
  return MPI_Finalize();
}
